//! What an installed program brings with it.

use std::fs::File;
use std::process::{Command, Stdio};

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

/// TX3
#[test]
fn output_that_a_full_disk_refuses_is_a_failure_and_a_reader_that_has_gone_is_none() {
    let run = |stdout: Stdio| {
        Command::new(BLINDLOG).args(["completions", "bash"]).stdout(stdout).output().unwrap()
    };
    let full = run(File::options().write(true).open("/dev/full").unwrap().into());
    let said = String::from_utf8(full.stderr).unwrap();
    assert!(!full.status.success() && said.contains("No space left"), "{said}");
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    assert!(run(writer.into()).status.success());
}
