"""Prints the tables of SIMULATION.md. Usage: experiments.py TABLE..., with the names in TABLES."""
import sys

from runner import map_in_parallel, print_results, run_simulation

ONE_CORE_COSTS = "cores=1 packet_cost=120 iteration_cost=1200"
REPAIRS = "standby=1 admission=1 reconfigure=1 close_partitions=1 claim_limit=8"
SHARD_RAFT = {
    12: "sites=5,5,2 rate=100000 weight=7",
    96: "sites=32,32,32 cores=2 weight=7",
    999: f"sites=333,333,333 {ONE_CORE_COSTS} weight=4",
}
RECORD_FIRST = {
    12: "design=record_first sites=4,4,4 logs=4 rate=100000 weight=7",
    96: "design=record_first sites=32,32,32 cores=2 logs=12 weight=7",
    999: f"design=record_first sites=333,333,333 {ONE_CORE_COSTS} dedicated=1 logs=18 relays=18 epoch=20 period=10 weight=4 claim_window=480",
}
DESIGNS = {
    "today": lambda size: SHARD_RAFT[size],
    "evaluate at apply": lambda size: SHARD_RAFT[size] + " evaluate_at_apply=1",
    "proposal": lambda size: RECORD_FIRST[size],
    "repaired": lambda size: f"{RECORD_FIRST[size]} {REPAIRS}",
}
SCENARIOS = {
    "No fault": "seconds=8",
    "Steal": "steal=1 seconds=15",
    "A machine fails every 30 s": "fault=failures seconds=30",
    "Site a lost, failover included": "lost_site=0 seconds=15",
    "Site a lost earlier, plus steal": "lost_site=0 steal=1 warmup=6 seconds=12",
    "Coordinator at 10% speed": "fault=slow_coordinator outage_seconds=10 seconds=15",
    "Coordinator dead": "fault=dead_coordinator outage_seconds=10 seconds=15",
    "Site a lost, plus a dead coordinator": "lost_site=0 fault=dead_coordinator outage_seconds=10 seconds=15",
    "0.1% loss, no parity": "loss=0.001 seconds=8",
    "1% loss, no parity": "loss=0.01 seconds=8",
    "Clock skew of 50 ms": "skew=50 seconds=8",
}
RATE_SCENARIOS = {
    "No fault": "warmup=2",
    "Steal": "steal=1 warmup=2",
    "Site a lost": "lost_site=0 fault_time=0.5 warmup=5",
    "Site a lost, plus steal": "lost_site=0 fault_time=0.5 steal=1 warmup=5",
}


def format_result(result):
    p50, p99 = (">1 s" if result[name] > 1000 else f"{result[name]:.0f}" for name in ("p50", "p99"))
    return f"{result['on_time']:.2f} ({result['hot']:.0f}); {p50} / {p99}"


def print_scenarios(size):
    print(f"\n| {size} machines | " + " | ".join(DESIGNS) + " |\n" + "| --- " * (len(DESIGNS) + 1) + "|")
    for name, scenario in SCENARIOS.items():
        scenario += " seconds=90" if size < 999 and "failures" in scenario else ""
        results = map_in_parallel(run_simulation, [f"{design(size)} {scenario}" for design in DESIGNS.values()])
        print(f"| {name} | " + " | ".join(format_result(result) for _, result in results) + " |", flush=True)


def find_sustained_rate(size, arguments):
    """Bisects geometrically for 99.9% on time without a backlog on a healthy machine. Returns 0 if the lowest rate fails."""
    def is_sustained(rate):
        weight = max(1, rate // (15000 if size < 999 else 25000))
        result = run_simulation(f"{arguments} rate={rate} weight={weight} seconds={16 if size < 999 else 6}")
        return result["on_time"] >= 99.9 and result["healthy_lag"] < 100

    low, high = (25000, 400000) if size == 12 else (50000, 1600000)
    if not is_sustained(low):
        return 0
    while high > low * (1.07 if size < 999 else 1.13):
        middle = int(round((low * high) ** 0.5, -3))
        low, high = (middle, high) if is_sustained(middle) else (low, middle)
    return low


def print_rates(size):
    print(f"\n| {size} machines | " + " | ".join(DESIGNS) + " |\n" + "| --- " * (len(DESIGNS) + 1) + "|")
    for name, scenario in RATE_SCENARIOS.items():
        rates = map_in_parallel(lambda arguments: find_sustained_rate(size, arguments), [f"{design(size)} {scenario}" for design in DESIGNS.values()])
        print(f"| {name} | " + " | ".join(f"{rate // 1000}" if rate else "none" for _, rate in rates) + " |", flush=True)


def print_calibration():
    print_results([
        "sites=8,8,4", "sites=8,8,4 steal=1", "sites=8,8,4 lost_site=0 warmup=6", "sites=8,8,4 fault=dead_coordinator outage_seconds=10 seconds=114 weight=15",
        "sites=6,3,3 steal=1", "sites=32,32,32 cores=2 steal=1", "sites=32,32,32 cores=2 lost_site=0 warmup=6",
        f"sites=30,30,30 {ONE_CORE_COSTS} rate=15000 weight=1 steal=1", f"sites=50,50,50 {ONE_CORE_COSTS} rate=27000 weight=1 steal=1 seconds=12",
        "sites=30,30,30 cores=1 rate=15000 weight=1 steal=1 seconds=8",
    ])


def print_counterexamples():
    proposal, large = RECORD_FIRST[96], RECORD_FIRST[999]
    print_results([
        f"{large} whole_bitmaps=1 weight=2 seconds=4", f"{proposal} whole_bitmaps=1 steal=1 lost_site=0 weight=2 seconds=8",
        *(f"{large} zipf=1 weight=1 warmup=1 seconds=5 {repair}" for repair in ("", "claim_limit=8")),
        *(f"{proposal} zipf=1 weight=1 seconds=8 {repair}" for repair in ("", "claim_limit=8")),
        *(f"{design(96)} fault=dead_partition weight=5 warmup=3 seconds=30 outage_seconds=40" for design in DESIGNS.values()),
        *(f"{design(96)} fault=dead_coordinator detection_timeout=900 seconds=15" for design in DESIGNS.values()),
        *(f"{RECORD_FIRST[12]} rate=150000 burst=3 burst_seconds=10 seconds=40 weight=20 {repair}" for repair in ("", "admission=1")),
        f"{proposal} mark_epochs=3 seconds=8", f"{proposal} mark_epochs=3 lost_site=0 steal=1 warmup=6 seconds=12", f"{large} mark_epochs=3 seconds=6",
        f"{RECORD_FIRST[12]} sites=4,4,4 rate=150000 seconds=8", f"{SHARD_RAFT[12]} rate=150000 seconds=8",
    ])


def print_fan_out():
    common = "design=record_first sites=333,333,333 cores=1 dedicated=1 weight=2 warmup=1 seconds=3 steal=1"
    print_results([
        f"{common} {costs} logs={log_count} relays={relay_count} epoch={epoch} period={period}"
        for costs in ("", ONE_CORE_COSTS)
        for log_count, relay_count, epoch, period in ((6, 0, 10, 3), (24, 0, 10, 3), (24, 0, 40, 10), (48, 0, 40, 10), (6, 18, 10, 5), (18, 18, 10, 5), (18, 18, 20, 10))
    ])
    print_results([f"{RECORD_FIRST[96]} steal=1 seconds=8 logs={log_count} epoch={epoch}" for log_count in (3, 6, 12, 32) for epoch in (10, 20)])
    print_results([f"{RECORD_FIRST[12]} steal=1 seconds=8 logs={log_count}" for log_count in (1, 3, 4, 12)])


def print_alternatives():
    variants = ("", "leader_sites=3", "coordinators=6", "single_journal=1", "evaluate_at_apply=1", "evaluate_at_apply=1 leader_sites=3", "evaluate_at_apply=1 mark_window=45")
    print_results([f"{SHARD_RAFT[96]} {variant} steal=1 {scenario}" for variant in variants for scenario in ("seconds=15", "lost_site=0 warmup=6 seconds=12")])
    print_results([f"{SHARD_RAFT[999]} coordinators=48 weight=2 seconds=3", f"{SHARD_RAFT[999]} single_journal=1 seconds=3"])


def print_long_runs():
    print_results([f"{design(12)} rate=150000 steal=2 seconds=1200 weight=100 seed={seed}" for seed in (1, 2) for design in DESIGNS.values()])


def print_sensitivity():
    repaired = DESIGNS["repaired"]
    print_results([f"{repaired(96)} vote_quorum=2 {SCENARIOS[name]}" for name in ("No fault", "Steal", "Site a lost earlier, plus steal")])
    print_results([f"{repaired(12)} vote_quorum=2 rate=150000 steal=2 seconds=1200 weight=100"])
    print_results([f"{design(12)} rate=150000 {SCENARIOS['Site a lost earlier, plus steal']} {option}" for design, option in ((repaired, ""), (repaired, "vote_quorum=2"), (DESIGNS["evaluate at apply"], ""))])
    print_results([f"{SHARD_RAFT[96]} evaluate_at_apply=1 mark_window=30 steal=1 {scenario}" for scenario in ("seconds=15", "lost_site=0 warmup=6 seconds=12")])
    print_results([f"{design(96)} lost_site=0 detection_timeout=900 seconds=15" for design in DESIGNS.values()])
    variants = [f"{DESIGNS[name](12)} warmup=2 execution_scale={scale}" for scale in (0.3, 2) for name in ("evaluate at apply", "repaired")]
    for arguments, rate in map_in_parallel(lambda variant: find_sustained_rate(12, variant), variants):
        print(arguments, "|", rate, flush=True)


def print_recommended():
    """Runs the repaired design with two matching votes per reply, with marks of one epoch and of three."""
    names = ("No fault", "Site a lost earlier, plus steal")
    print_results([f"{DESIGNS['repaired'](size)} vote_quorum=2 mark_epochs=3 {SCENARIOS[name]}" for size in SHARD_RAFT for name in names])
    print_results([f"{DESIGNS['repaired'](999)} vote_quorum=2 {SCENARIOS[name]}" for name in names])
    print_results([f"{DESIGNS['repaired'](12)} vote_quorum=2 mark_epochs=3 rate=150000 steal=2 seconds=1200 weight=100 seed={seed}" for seed in (1, 2)])
    variants = [f"{DESIGNS['evaluate at apply'](12)} warmup=2 sites=4,4,4 execution_scale=0.3", f"{DESIGNS['repaired'](12)} vote_quorum=2 mark_epochs=3 {RATE_SCENARIOS['Site a lost, plus steal']}"]
    for arguments, rate in map_in_parallel(lambda variant: find_sustained_rate(12, variant), variants):
        print(arguments, "|", rate, flush=True)


TABLES = {"recommended": print_recommended, "sensitivity": print_sensitivity, "calibration": print_calibration, "counterexamples": print_counterexamples, "fan_out": print_fan_out, "alternatives": print_alternatives, "long_runs": print_long_runs}
for machine_count in SHARD_RAFT:
    TABLES[f"scenarios_{machine_count}"] = lambda size=machine_count: print_scenarios(size)
    TABLES[f"rates_{machine_count}"] = lambda size=machine_count: print_rates(size)

if __name__ == "__main__":
    for table_name in sys.argv[1:]:
        TABLES[table_name]()
