//! Generates the messages, their JSON and the gRPC stubs from `proto/`, without needing `protoc`.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=proto");
    let etcds = ["etcd.proto", "election.proto", "lease.proto"];
    let descriptors = protox::compile(
        etcds.iter().chain(&["audit.proto", "erase.proto", "load.proto"]),
        ["proto"],
    )?;
    // As etcd's gateway reads and writes it.
    let mut json = pbjson_build::Builder::new();
    for file in descriptors.file.iter().filter(|it| etcds.contains(&it.name())) {
        json.register_file_descriptor(file.clone());
    }
    json.preserve_proto_field_names().ignore_unknown_fields().build(&[".etcdserverpb"])?;
    tonic_prost_build::configure()
        .bytes(".")
        .skip_debug(["."])
        .build_transport(false)
        .compile_fds(descriptors)?;
    Ok(())
}
