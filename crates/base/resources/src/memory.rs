//! How much memory this process may use.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

/// The machine's memory, or the lowest limit of any control group that the process is in. It is
/// read once.
pub fn limit() -> u64 {
    static LIMIT: LazyLock<u64> = LazyLock::new(|| limit_in(|it| fs::read_to_string(it).ok()));
    *LIMIT
}

fn limit_in(read: impl Fn(&Path) -> Option<String>) -> u64 {
    let machine = read("/proc/meminfo".as_ref()).and_then(|text| {
        let kib = text.strip_prefix("MemTotal:")?.split_whitespace().next()?;
        Some(kib.parse::<u64>().ok()? << 10)
    });
    let groups = read("/proc/self/cgroup".as_ref()).unwrap_or_default();
    let limits =
        groups.lines().flat_map(limit_files).filter_map(|it| read(&it)?.trim().parse().ok());
    limits.chain(machine).min().unwrap_or(u64::MAX)
}

/// For a line of `/proc/self/cgroup`: those of the group and of each above it. A container may have
/// its own group mounted as the root, whatever the line says.
fn limit_files(line: &str) -> Vec<PathBuf> {
    let (root, names, group): (_, &[_], _) = match Vec::from_iter(line.splitn(3, ':'))[..] {
        [_, "", group] => ("/sys/fs/cgroup", &["memory.max", "memory.high"], group),
        [_, "memory", group] => ("/sys/fs/cgroup/memory", &["memory.limit_in_bytes"], group),
        _ => return Vec::new(),
    };
    let groups = Path::new(group.trim_start_matches('/')).ancestors();
    groups
        .flat_map(|group| names.iter().map(move |it| Path::new(root).join(group).join(it)))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn limit_with(groups: &str, files: &[(&str, &str)]) -> u64 {
        limit_in(|path| match path.to_str().unwrap() {
            "/proc/meminfo" => Some("MemTotal:           1000 kB\nMemFree: 7 kB\n".into()),
            "/proc/self/cgroup" => Some(groups.into()),
            path => {
                let name = path.strip_prefix("/sys/fs/cgroup/").unwrap();
                files.iter().find(|it| it.0 == name).map(|it| format!("{}\n", it.1))
            }
        })
    }

    #[test]
    fn the_lowest_limit_counts_wherever_it_is_set() {
        assert_eq!(limit_with("0::/\n", &[("memory.max", "max")]), 1000 << 10);
        assert_eq!(limit_with("0::/\n", &[("memory.max", "500")]), 500);
        let nested = [("a/b:c/memory.max", "900"), ("a/memory.max", "700"), ("z/memory.max", "1")];
        assert_eq!(limit_with("0::/a/b:c\n", &nested), 700);
        assert_eq!(limit_with("0::/a\n", &[("a/memory.high", "600"), nested[1]]), 600);
        let (v1, none) = ("8:pids:/\n4:memory:/docker/1\n0::/\n", "9223372036854771712");
        let at_root = |limit| ("memory/memory.limit_in_bytes", limit);
        assert_eq!(limit_with(v1, &[at_root(none)]), 1000 << 10);
        assert_eq!(limit_with(v1, &[at_root("400")]), 400);
        let own = ("memory/docker/1/memory.limit_in_bytes", "300");
        assert_eq!(limit_with(v1, &[at_root(none), own]), 300);
    }
}
