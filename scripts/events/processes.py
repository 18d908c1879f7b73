"""Commands, C programs and the shared memory that controls them."""

import mmap
import os
import struct
import subprocess
import time
from collections.abc import Callable
from pathlib import Path


def run_command(*words: object) -> None:
    subprocess.run([str(word) for word in words], check=True, stdout=subprocess.DEVNULL)


def start_pinned_process(cores: list[int], words: list[object], **options) -> subprocess.Popen:
    return subprocess.Popen(["taskset", "-c", ",".join(map(str, cores)), *map(str, words)], **options)


def compile_program(source_name: str, output_file: Path, *options: str) -> None:
    run_command("cc", "-O2", "-Wall", "-o", output_file, Path(__file__).with_name(source_name), *options)


def wait_until(condition: Callable[[], object], description: str, timeout_seconds: int = 300) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited for {description} for timeout_seconds={timeout_seconds}")
        time.sleep(0.1)


class SharedValues:
    """A file of zero-initialized numbers, which another process maps into its memory."""

    def __init__(self, path: Path, struct_format: str):
        self.path = path
        self.layout = struct.Struct(struct_format)
        with open(path, "w+b") as file:
            os.ftruncate(file.fileno(), self.layout.size)
            self.memory = mmap.mmap(file.fileno(), self.layout.size)

    def set_values(self, *values: float) -> None:
        self.layout.pack_into(self.memory, 0, *values)
