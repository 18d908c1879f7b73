"""Figures from the timeline of `wold bench`, which has a row for every 100 ms."""

import csv
import math
from pathlib import Path

ROWS_PER_SECOND = 10
CLIENT_TIMEOUT_SECONDS = 1
ON_TIME_TARGET_PERCENT = 99.9


class Timeline:
    """The figures of a period without arrivals are NaN, which meets no target."""

    def __init__(self, rows: list[dict[str, float]], rate: int):
        self.rows = rows
        self.rate = rate

    @staticmethod
    def read_file(path: Path, rate: int) -> "Timeline":
        with open(path) as file:
            return Timeline([{name: float(value) for name, value in row.items()} for row in csv.DictReader(file)], rate)

    def select_period(self, start_time: float, end_time: float = math.inf) -> "Timeline":
        return Timeline([row for row in self.rows if start_time <= row["unix_ms"] / 1000 < end_time], self.rate)

    def exclude_period(self, start_time: float, end_time: float) -> "Timeline":
        return Timeline([row for row in self.rows if not start_time <= row["unix_ms"] / 1000 < end_time], self.rate)

    def sum_column(self, name: str) -> float:
        return sum(row[name] for row in self.rows) if any(row["arrivals"] for row in self.rows) else math.nan

    def get_on_time_percent(self, column_prefix: str = "") -> float:
        return 100 - 100 * self.sum_column(column_prefix + "late") / (self.sum_column(column_prefix + "arrivals") or math.nan)

    def get_late_seconds(self) -> float:
        return self.sum_column("late") / self.rate

    def get_median(self, name: str) -> float:
        return sorted(row[name] for row in self.rows)[len(self.rows) // 2]

    def list_windows(self, seconds: int) -> list["Timeline"]:
        rows = [row for row in self.rows if row["arrivals"]]
        row_count = seconds * ROWS_PER_SECOND
        return [Timeline(rows[index : index + row_count], self.rate) for index in range(len(rows) - row_count + 1)]

    def get_worst_percent(self, seconds: int) -> float:
        return min((window.get_on_time_percent() for window in self.list_windows(seconds)), default=math.nan)

    def get_recovery_seconds(self) -> float:
        """Returns the time after which every second meets the target, or infinity if the period's last second misses it."""
        windows = self.list_windows(1)
        missed_indexes = [index for index, window in enumerate(windows) if window.get_on_time_percent() < ON_TIME_TARGET_PERCENT]
        first_index = max(missed_indexes, default=-1) + 1
        return first_index / ROWS_PER_SECOND if first_index < len(windows) else math.inf
