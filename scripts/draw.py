"""Turns docs/performance/runs.csv into the plots and tables of docs/performance.md."""

import csv
import re
import statistics
from pathlib import Path

import matplotlib.pyplot as plt

DOCS = Path(__file__).resolve().parent.parent / "docs"
RUNS = list(csv.DictReader((DOCS / "performance/runs.csv").open()))
ETCDS = sorted({run["experiment"] for run in RUNS if run["experiment"].startswith("etcd")})
BLUE, GREY, REDS = "#1764ab", "#777777", ["#e08214", "#b2182b"]
TOP_MS = 1000

HEADINGS = {
    "offered": "offered/s", "writes": "writes/s", "write_p50": "p50 ms", "write_p99": "p99 ms",
    "reads": "reads/s", "read_p99": "p99 ms", "failed_percent": "failed %", "cores": "cores",
    "peak_mib": "largest node, MiB", "longest_gap": "longest gap, ms", "leaders": "leaders",
    "answered_p99": "p99 of answers, ms", "refused_p99": "of refusals",
    "modest_failed_percent": "modest client: failed %",
}  # fmt: skip


def by_rate(experiment):
    rates = {}
    for run in RUNS:
        if run["experiment"] == experiment:
            rates.setdefault(int(run["offered"]), []).append(run)
    return rates


def draw_curve(axes, experiment, label, colour):
    """A line through the medians, and a mark for every run."""
    p99s = {rate / 1000: [min(float(run["write_p99"]), TOP_MS) for run in runs] for rate, runs in by_rate(experiment).items()}
    axes.plot(list(p99s), [statistics.median(each) for each in p99s.values()], color=colour, label=label)
    for rate, each in p99s.items():
        for p99 in each:
            axes.plot(rate, p99, "x" if p99 == TOP_MS else ".", color=colour, clip_on=False)


def draw_latency():
    figure, (wan, lan) = plt.subplots(1, 2, figsize=(10, 3.8), sharey=True, layout="constrained")
    for axes, name in [(wan, "wan"), (lan, "lan")]:
        draw_curve(axes, name, "blindlog", BLUE)
        draw_curve(axes, f"baseline {name}", "its baseline", GREY)
        axes.axhline(50, color="black", linestyle=":", linewidth=1)
        axes.set(xlabel="thousand writes/s offered", yscale="log", ylim=(2, TOP_MS), xlim=(0, None))
    for etcd, colour in zip(ETCDS, REDS):
        draw_curve(lan, etcd, etcd, colour)
    ticks = [2, 5, 10, 20, 50, 100, 200, 500]
    wan.set_yticks([*ticks, TOP_MS], [*map(str, ticks), "worse, or\nrefused"])
    wan.set(ylabel="p99, ms")
    wan.set_title("Across the WAN, keepers' folders in memory", pad=12)
    lan.set_title("No delays, everything on one disk", pad=12)
    lan.legend(loc="lower right", frameon=False)
    return figure


def draw_failover():
    figure, grid = plt.subplots(2, 2, figsize=(10, 4.6), sharex=True, sharey="row", layout="constrained")
    for (rate, latency), experiment in zip(grid.T, ["leader killed", "leader frozen"]):
        for run in (run for run in RUNS if run["experiment"] == experiment):
            seconds = [second.split("/") for second in run["thousand_writes/p99"].split()]
            for column, axes in enumerate([rate, latency]):
                values = [min(float(second[column]), TOP_MS) for second in seconds]
                axes.stairs(values, baseline=None, color=BLUE, alpha=0.6, clip_on=False)
        rate.set(title=f"The {experiment.replace(' ', ' is ')} in the fourth second", ylim=(0, 80))
        latency.axhline(50, color="black", linestyle=":", linewidth=1)
        latency.set(xlabel="seconds", yscale="log", ylim=(20, TOP_MS))
        latency.minorticks_off()
    grid[0, 0].set(ylabel="thousand writes/s done")
    grid[1, 0].set(ylabel="p99, ms")
    grid[1, 0].set_yticks([20, 50, 200, TOP_MS], ["20", "50", "200", "worse, or\nfailed"])
    return figure


def spread(runs, column):
    """From the lowest to the highest of the runs."""
    values = sorted(float(run[column]) for run in runs)
    if column.startswith("read") and not values[-1]:
        return ""
    text = lambda value: "∞" if value == float("inf") else f"{value:,.0f}" if value >= 100 else f"{value:g}"
    return " to ".join(dict.fromkeys([text(values[0]), text(values[-1])]))


def table(found):
    """Fills in what follows `<!-- experiment; experiment: column column -->`, up to a blank line."""
    experiments, columns = found["experiments"].split("; "), found["columns"].split()
    lines = [["", *map(HEADINGS.get, columns)], ["---", *["--:"] * len(columns)]]
    for experiment in experiments:
        name = experiment if len(experiments) > 1 else ""
        lines += [[name, *(spread(runs, column) for column in columns)] for runs in by_rate(experiment).values()]
    return "\n".join([found["mark"], *(f"| {' | '.join(line)} |" for line in lines)]) + "\n"


def main():
    style = {"axes.spines.top": False, "axes.spines.right": False, "axes.titlesize": 11}
    plt.rcParams.update(style | {"svg.fonttype": "none", "svg.hashsalt": "the same file each time"})
    for name, figure in [("latency", draw_latency()), ("failover", draw_failover())]:
        figure.savefig(DOCS / f"performance/{name}.svg", metadata={"Date": None})
    page = DOCS / "performance.md"
    mark = r"(?P<mark><!-- (?P<experiments>.+): (?P<columns>.+) -->)\n(\|.*\n)*"
    page.write_text(re.sub(mark, table, page.read_text()))


if __name__ == "__main__":
    main()
