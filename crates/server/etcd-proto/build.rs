//! Generates the messages and gRPC stubs from `proto/`, without needing `protoc`.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=proto");
    let descriptors = protox::compile(["etcd.proto", "lease.proto", "load.proto"], ["proto"])?;
    tonic_prost_build::configure()
        .bytes(".")
        .skip_debug(["."])
        .build_transport(false)
        .compile_fds(descriptors)?;
    Ok(())
}
