//! Generates the messages, their JSON and the gRPC stubs from `proto/`, without needing `protoc`.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=proto");
    let descriptors =
        protox::compile(["etcd.proto", "audit.proto", "erase.proto", "load.proto"], ["proto"])?;
    // As etcd's gateway reads and writes it.
    pbjson_build::Builder::new()
        .register_file_descriptor(descriptors.file[0].clone())
        .preserve_proto_field_names()
        .ignore_unknown_fields()
        .build(&[".etcdserverpb"])?;
    tonic_prost_build::configure()
        .bytes(".")
        .skip_debug(["."])
        .build_transport(false)
        .compile_fds(descriptors)?;
    Ok(())
}
