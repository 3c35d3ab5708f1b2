//! What an installed program brings with it.

use std::process::Command;

const BLINDLOG: &str = env!("CARGO_BIN_EXE_blindlog");

#[test]
fn the_allocator_has_its_settings() {
    let mut command = Command::new(BLINDLOG);
    let output = command.arg("--version").env("_RJEM_MALLOC_CONF", "stats_print:true").output();
    let report = String::from_utf8(output.unwrap().stderr).unwrap();
    for setting in ["opt.dirty_decay_ms: 300000", "opt.lg_extent_max_active_fit: 63"] {
        assert!(report.contains(setting), "{report}");
    }
}

#[test]
fn bash_completes_a_flag() {
    let script = r#"source <("$0" completions bash); COMP_WORDS=(blindlog import --endp); COMP_CWORD=2
                    _blindlog blindlog --endp import; echo "${COMPREPLY[@]}""#;
    let output = Command::new("bash").args(["-c", script, BLINDLOG]).output().unwrap();
    assert_eq!(output.stdout, b"--endpoints\n");
}
