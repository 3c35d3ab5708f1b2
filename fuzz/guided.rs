//! Hands the target named by `FUZZ_TARGET` to libFuzzer.

#![no_main]

use std::sync::LazyLock;

use fuzz_targets::Target;

static TARGET: LazyLock<&Target> =
    LazyLock::new(|| Target::named(&std::env::var("FUZZ_TARGET").expect("set FUZZ_TARGET")));

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    TARGET.check(input);
});
