"""Says whether a device has memory to spare."""

import contextlib
import functools
import re
import time
from pathlib import Path

import torch

READ_EVERY_S = 0.25  # a reading takes a millisecond, and a CPU fills little memory in this time
GROUPS = Path("/sys/fs/cgroup")
# Where each version of Linux's control groups has its limit and its use.
COUNTERS = {
    "": (GROUPS, "memory.max", "memory.current"),
    "memory": (GROUPS / "memory", "memory.limit_in_bytes", "memory.usage_in_bytes"),
}


def is_spare(device: torch.device, reserve_bytes: int) -> bool:
    """Beyond the reserve, a quarter of a GPU must be free, or half of the host, which has other work too."""
    if device.type == "cuda":
        return free_on(device) - reserve_bytes > _allowed(device) / 4
    with contextlib.suppress(OSError):
        pools = _of_host(time.monotonic() // READ_EVERY_S)
        return device.type == "cpu" and all(free - reserve_bytes > total / 2 for free, total in pools)
    return False


def is_short(device: torch.device, needed_bytes: int) -> bool:
    """Only a GPU is known to be. A host has its swap."""
    return device.type == "cuda" and free_on(device) < needed_bytes


def used_on(device: torch.device) -> int:
    """What tensors take of a GPU, or 0 on any other device."""
    return torch.cuda.memory_allocated(device) if device.type == "cuda" else 0


def free_on(gpu: torch.device) -> int:
    return min(torch.cuda.mem_get_info(gpu)[0] + torch.cuda.memory_reserved(gpu), _allowed(gpu)) - used_on(gpu)


def _allowed(gpu: torch.device) -> int:
    share = getattr(torch.cuda, "get_per_process_memory_fraction", lambda _: 1)(gpu)  # torch 2.4 cannot tell
    return int(share * torch.cuda.get_device_properties(gpu).total_memory)


@functools.lru_cache(1)
def _of_host(_when: float) -> list[tuple[int, int]]:
    """Gives the free and total bytes of the machine, and of each control group that limits this process."""
    kilobytes = dict(re.findall(r"(MemAvailable|MemTotal): *(\d+)", Path("/proc/meminfo").read_text()))
    found = [(1024 * int(kilobytes.get("MemAvailable", 0)), 1024 * int(kilobytes["MemTotal"]))]
    for version, path in re.findall(r"^\d+:(memory|):/(.*)", Path("/proc/self/cgroup").read_text(), re.MULTILINE):
        root, *names = COUNTERS[version]
        for group in Path(path), *Path(path).parents:
            with contextlib.suppress(OSError, ValueError):  # it has no limit
                limit, used = (int((root / group / name).read_text()) for name in names)
                found.append((limit - used, limit))
    return found
