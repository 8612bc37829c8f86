"""Coordinators whose files change behind their backs. The rule `one_outcome` catches a changed receipt."""

import os
import re
import time

from programs import Stuck, wait_for

PAGE = 4096


def database(coordinator):
    return coordinator.dir / "ledger/member/snap/db"


def stored_digest(s, coordinator):
    """Returns the digest of a commit that has reached the coordinator's database."""
    digest = bytes.fromhex(s.just_after_commit(s.trainers[0], lambda _: None)["reply"]["receipt"]["digest"])
    wait_for("the receipt on disk", lambda: digest in database(coordinator).read_bytes())
    return digest


def flip(coordinator, digest):
    """Flips one bit of it, in place. Free pages may hold old copies, so it changes them all."""
    with database(coordinator).open("r+b") as file:
        for found in re.finditer(re.escape(digest), file.read()):
            file.seek(found.start())
            file.write(bytes([digest[0] ^ 1]))


def read_from_all(s):
    s.settle()
    for reader in s.readers:
        wait_for(f"the receipts of {reader.coordinator.name}", reader.read)


def flipped_digest_while_all_are_down(s):
    """It is in the leader's database, which the others would copy if they are behind."""
    leader, lagging, *_ = s.roles()
    with s.during("election"):
        lagging.kill()
        digest = stored_digest(s, leader)
        for coordinator in s.coordinators:
            if coordinator.process:
                coordinator.kill()
        flip(leader, digest)
        read_from_all(s)


def flipped_digest_under_a_running_coordinator(s):
    """The leader, and then a follower, must replace its copy without being restarted."""
    for role in (0, 1):
        victim = s.roles()[role]
        digest = stored_digest(s, victim)
        with s.during("election"):
            flip(victim, digest)
            wait_for("a sound copy", lambda v=victim, d=digest: not v.crashed() and has_on_disk(v, d))
            read_from_all(s)


def has_on_disk(coordinator, digest):
    try:
        return digest in database(coordinator).read_bytes()
    except FileNotFoundError:  # it is being replaced
        return False


def damaged_pages_and_logs(s):
    """Pages of the leader's database or log are overwritten while all are down. Nobody may crash."""
    for i in range(4):
        leader = s.leader()
        with s.during("election"):
            for coordinator in s.coordinators:
                coordinator.kill()
            path = s.random.choice(sorted(leader.dir.glob("ledger/member/wal/*.wal"))) if i % 2 else database(leader)
            pages = len(path.read_bytes().rstrip(b"\0")) // PAGE
            with path.open("r+b") as file:
                for page in s.random.sample(range(pages), (pages + 3) // 4):
                    file.seek(page * PAGE)
                    file.write(s.random.randbytes(PAGE))
            read_from_all(s)


def the_only_ledger_is_damaged(s):
    """Its coordinator must say so and stop. With the bit put right, nothing is lost."""
    only = s.coordinators[0]
    digest = stored_digest(s, only)
    with s.during("election"):
        only.kill()
        sound = database(only).read_bytes()
        flip(only, digest)
        only.start()
        try:
            wait_for("it to stop", only.crashed, 20)
            if "ledger is damaged" not in (last := only.log.read_text().splitlines()[-1]) or "restore" not in last:
                raise Stuck(f"it stopped with {last!r}")
        finally:
            only.kill()
            database(only).write_bytes(sound)
        read_from_all(s)


def pages_vanish_under_the_leader(s):
    """Its database is cut short while it runs. It must come back unaided, without a panic, and show nothing wrong."""
    leader = s.leader()
    digest = stored_digest(s, leader)
    with s.during("election"):
        os.truncate(database(leader), 3 * PAGE)
        await_healing(s, leader, digest)


def pages_vanish_under_a_paused_leader(s):
    """All of etcd's timers are due when it wakes, so that any goroutine may be the first to miss the pages."""
    leader = s.leader()
    digest = stored_digest(s, leader)
    with s.during("election"):
        with leader.asleep():
            time.sleep(5)
            os.truncate(database(leader), 3 * PAGE)
        await_healing(s, leader, digest)


def await_healing(s, coordinator, digest):
    wait_for("a sound copy", lambda: coordinator.crashed() or has_on_disk(coordinator, digest))
    if coordinator.crashed() or "\ngoroutine " in coordinator.log.read_text():
        raise Stuck(f"{coordinator.name} crashed")
    read_from_all(s)
