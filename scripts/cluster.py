"""What the measuring scripts share: a cluster on this machine, its load, and its processes' counts."""

import collections
import contextlib
import json
import math
import os
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
KEEPERS = ["keeper-a1", "keeper-a2", "keeper-b1"]


def add_cluster_arguments(parser):
    add = parser.add_argument
    add("--binary", default=ROOT / "target/release/blindlog")
    add("--servers", metavar="BINARY", help="another blindlog, to run the cluster but not the load")
    add("--dir", default=ROOT / "target", help="a folder on the disk to measure")
    add("--base-port", type=int, default=20000)
    add("--sharing", default="ssms", choices=["ssms", "shamir"])
    add("--keepers-in-memory", action="store_true", help="as if each had a disk of its own")
    add("--tuning", action="append", default=[], metavar="'KEY = VALUE'")


class Blindlog:
    def __init__(self, args, folder, stack):
        self.args, self.folder, self.stack = args, folder, stack
        self.data, self.victims = folder / "data", {}
        self.config = folder / "cluster.toml"
        if args.keepers_in_memory:
            memory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
            (folder / "data").mkdir()
            for name in KEEPERS[getattr(args, "keepers_on_disk", 0) :]:
                (memory / name).mkdir()
                (folder / "data" / name).symlink_to(memory / name)
        dev = self.start()
        if args.tuning:
            stop(dev)
            keys = tuple(line.split("=")[0].strip() for line in args.tuning)
            kept = [line for line in self.config.read_text().splitlines() if not line.startswith(keys)]
            self.config.write_text("\n".join(kept).replace("[tuning]", "\n".join(["[tuning]", *args.tuning])))
            for log in folder.glob("run/*.log"):
                log.unlink()
            self.start()
            if any(key.startswith("history_") for key in keys):  # only a commit shortens it
                servers = args.servers or args.binary
                usage = subprocess.run([servers, "apply", "--help"], check=True, capture_output=True, text=True).stdout
                consent = ["--yes"] if "--yes" in usage else []  # a release that is compared with may lack it
                subprocess.run([servers, "apply", *consent, "--config", self.config], check=True, stdout=subprocess.DEVNULL)
        self.pids = {file.stem: int(file.read_text()) for file in folder.glob("run/*.pid")}
        # Not --config, which today's `bench` may be unable to read if the servers are older.
        endpoints = [node["client"] for node in tomllib.loads(self.config.read_text())["node"] if "client" in node]
        files = {"cacert": "ca.pem", "cert": "client.pem", "key": "client-key.pem"}
        self.target = [f"--endpoints={','.join(endpoints)}", *(f"--{flag}={folder}/pki/{file}" for flag, file in files.items())]

    def start(self):
        args = self.args
        flags = ["--dir", self.folder, "--base-port", args.base_port, "--sharing", args.sharing]
        flags += ["--wan", "larkspur"] * args.wan
        dev = spawn(self.stack, [args.servers or args.binary, "dev", *flags], stdout=subprocess.PIPE)
        if not any(line.startswith(b"ready") for line in dev.stdout):
            sys.exit("the cluster did not start")
        return dev

    def nodes(self):
        status = [self.args.servers or self.args.binary, "status", "--json", "--config", self.config]
        return {node["name"]: node for node in json.loads(subprocess.run(status, capture_output=True).stdout)["nodes"]}

    def leader(self):
        return next(name for name, node in self.nodes().items() if node["state"] == "leader")

    @contextlib.contextmanager
    def avoiding(self, names):
        """Loads that start meanwhile call only the other keepers."""
        every = self.target[0]
        endpoints = zip(KEEPERS, every.removeprefix("--endpoints=").split(","), strict=True)
        self.target[0] = "--endpoints=" + ",".join(endpoint for name, endpoint in endpoints if name not in names)
        try:
            yield
        finally:
            self.target[0] = every

    def kill(self, name):
        os.kill(self.pids.pop(name), signal.SIGKILL)

    def serve(self, name):
        serve = [self.args.servers or self.args.binary, "serve", "--node", name, "--config", self.config]
        with open(self.folder / f"run/{name}.log", "a") as log:
            self.pids[name] = spawn(self.stack, serve, stderr=log).pid

    def inflict(self, fault):
        kind, victim = fault.split("-", 1)
        name = self.leader() if victim == "leader" else victim
        self.victims[name] = self.pids.pop(name)
        os.kill(self.victims[name], signal.SIGSTOP if kind == "freeze" else signal.SIGKILL)
        if kind == "wipe":
            time.sleep(1)
            if (self.data / name).is_symlink():
                subprocess.run(["find", f"{self.data / name}/", "-mindepth", "1", "-delete"], check=True)
            else:  # Deleting would stall the disk under all the other nodes, as a new machine does not.
                (self.data / name).rename(tempfile.mkdtemp(dir=self.folder))
            self.serve(name)

    def settle(self):
        """Restarts the victims of faults, and gives every node up to a minute to catch up."""
        for name in self.victims.keys() - self.pids.keys():
            with contextlib.suppress(ProcessLookupError):
                os.kill(self.victims.pop(name), signal.SIGKILL)
            time.sleep(1)
            self.serve(name)
        deadline = time.time() + 60
        is_behind = lambda name, node: name in self.pids and node["state"] in ["down", "catching-up"]
        while time.time() < deadline and any(is_behind(*it) for it in self.nodes().items()):
            time.sleep(0.3)

    def elections(self):
        return sum(log.read_text().count(" leading ") for log in self.folder.glob("run/keeper*.log"))


class Etcd:
    """Five members, which survive two crashes as blindlog does. Without TLS, in etcd's favour."""

    def __init__(self, args, folder, stack):
        url = lambda offset: f"http://127.0.0.1:{args.base_port + offset}"
        members = ",".join(f"m{n}={url(10 + n)}" for n in range(5))
        self.target = ["--endpoints", ",".join(url(n).removeprefix("http://") for n in range(5))]
        self.pids, self.data, self.stack = {}, folder, stack
        for n in range(5):
            flags = {
                "name": f"m{n}", "data-dir": folder / f"m{n}", "initial-cluster": members,
                "listen-client-urls": url(n), "advertise-client-urls": url(n),
                "listen-peer-urls": url(10 + n), "initial-advertise-peer-urls": url(10 + n),
                "quota-backend-bytes": 8 << 30,
            }  # fmt: skip
            command = [args.etcd, *(f"--{name}={value}" for name, value in flags.items())]
            member = spawn(stack, command, stderr=subprocess.DEVNULL)
            stack.callback(member.kill)  # The last members would wait long for a quorum.
            self.pids[f"m{n}"] = member.pid
        time.sleep(3)

    def settle(self):
        time.sleep(1)

    def elections(self):
        return None


@contextlib.contextmanager
def fresh_cluster(args):
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=args.dir)))
        yield (Etcd if args.etcd else Blindlog)(args, folder, stack)


def spawn(stack, command, **options):
    process = subprocess.Popen(list(map(str, command)), **options)
    stack.callback(stop, process)
    return process


def stop(process):
    process.terminate()
    process.wait()


def cpu_seconds(pids):
    """In all, by role, and for keepers by the name of the thread."""
    seconds = collections.Counter()
    for node, pid in list(pids.items()):
        process, role = Path(f"/proc/{pid}"), node.split("-")[0]
        for task in [process, *(process.glob("task/*") if role == "keeper" else [])]:
            with contextlib.suppress(OSError):
                stat = (task / "stat").read_text().split()
                for name in ["all", f"{role}s"] if task == process else [stat[1].strip("()")]:
                    seconds[name] += (int(stat[13]) + int(stat[14])) / os.sysconf("SC_CLK_TCK")
    return seconds


def peak_mib(pid):
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) >> 10 for line in lines if line.startswith("VmHWM"))


def folder_mib(cluster):
    du = ["du", "-sm", *(f"{folder}/" for folder in cluster.data.iterdir())]
    lines = subprocess.run(du, capture_output=True, text=True).stdout.splitlines()
    return collections.Counter({Path(line.split()[1]).name: int(line.split()[0]) for line in lines})


def start_bench(args, cluster, rate, *flags):
    return start_load([args.binary, "bench"], cluster, rate, *flags)


def start_load(generator, cluster, rate, *flags):
    command = [*generator, "--json", "--rate", rate, *cluster.target, *flags]
    output, errors = tempfile.TemporaryFile(), tempfile.TemporaryFile()
    return spawn(cluster.stack, command, stdout=output, stderr=errors), (output, errors)


def report_of(generator, files):
    generator.wait()
    output, errors = (file.seek(0) or file.read().decode() for file in files)
    if not output:
        raise RuntimeError(f"the load did not run: {errors[-500:]}")
    return json.loads(output)


def rates_during(report, samples):
    """Leaves out connecting and warming up, which would flatter the figure."""
    began = report["started_unix_seconds"]
    inside = [sample for sample in samples if began <= sample[0] <= began + report["seconds"]]
    (first, before), (last, after) = inside[0], inside[-1]
    return {name: used / (last - first) for name, used in (after - before).most_common()}


def latencies(report):
    def of(kind):
        ms = lambda name: f"{report[kind][name] or math.inf:.1f}"
        text = f"{report[kind + '_per_second']:.0f} {kind}/s p50 {ms('p50_ms')} p99 {ms('p99_ms')}"
        if report[kind]["p99_ms"] is None:
            text += f" (answered {ms('answered_p99_ms')}, failed {ms('failed_p99_ms')})"
        if 0 < report.get(f"small_{kind}", report[kind])["requests"] < report[kind]["requests"]:
            text += f" (small {report[f'small_{kind}']['p99_ms'] or math.inf:.1f})"
        return text

    kinds = [kind for kind in ["writes", "reads"] if report[kind]["requests"]]
    return f"{', '.join(map(of, kinds))}, failed {sum(report['failures'].values())}, wrong {report['wrong_answers']}"
