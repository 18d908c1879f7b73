"""Prints CPU microseconds per transaction by stage, from async-profiler's collapsed stacks with thread names.

Usage: summarize_stages.py SAMPLE_INTERVAL_MS TRANSACTION_COUNT PROFILE...
"""
import collections
import re
import sys

THREAD_STAGES = [("wold-log", "log write and sync"), ("GC |G1 |VM Thread", "collector and compiler"),
                 ("Compiler", "collector and compiler"), ("wold-|^\\[tid=|rocksdb", "checkpoint and compaction")]
PACKAGE_STAGES = [("gateway/http/HttpConnection", "client sockets"), ("gateway/signature", "SigV4"),
                  ("gateway/(http|header)", "HTTP/2 framing"), ("gateway/", "JSON and validation"),
                  ("expression/|item/", "items and expressions"), ("transport/netty", "peer sockets"),
                  ("transport/", "peer frames"), ("raft/", "Raft"), ("storage/", "row cache and write buffer"),
                  ("ledger/", "ledger"), ("transaction/|routing/", "commit protocol")]
OTHER_STAGE = "loop wake-up, poll and socket reads"


def find_stage(frames):
    if not frames[0].startswith("[loop"):
        return next((stage for pattern, stage in THREAD_STAGES if re.search(pattern, frames[0])), "checkpoint and compaction")
    own_frames = [frame for frame in frames if frame.startswith("wold/") and not frame.startswith("wold/runtime")]
    innermost = own_frames[-1] if own_frames else ""
    return next((stage for pattern, stage in PACKAGE_STAGES if re.match(f"wold/({pattern})", innermost)), OTHER_STAGE)


micros_per_sample = float(sys.argv[1]) * 1000 / float(sys.argv[2])
columns = []
for path in sys.argv[3:]:
    micros = collections.Counter()
    with open(path) as profile:
        for line in profile:
            stack, count = line.rsplit(" ", 1)
            micros[find_stage(stack.split(";"))] += int(count) * micros_per_sample
    columns.append(micros)
for stage, total in sum(columns, collections.Counter()).most_common():
    print(f"| {stage} |", *(f"{column[stage]:.1f} |" for column in columns), f"{total:.1f} |")
print("| total |", *(f"{column.total():.1f} |" for column in columns), f"{sum(column.total() for column in columns):.1f} |")
