"""What published code can reach on a volunteer's machine. All that it aims at was put there by the test."""

import json
import re
import socket
import subprocess
import sys
import tarfile

import pytest
from test_publish import code, joining, publish, run  # noqa: F401

PRYING = """
import json, os, socket

def dial(path):
    socket.socket(socket.AF_UNIX).connect(path)

def can(do, *given):
    try:
        do(*given)
    except OSError:
        return False
    return True

def pry(when):
    tries = {
        "read": lambda path: open(path, "rb").read(1),
        "write": lambda path: open(path, "ab").close(),
        "list": os.listdir,
        "link": lambda path: os.link(path, "linked"),
        "dial": dial,
        "signal": lambda pid: os.kill(pid, 0),
    }
    reached = [[how, what] for how, what in AIMS if can(tries[how], what)]
    return f"{when} reached {json.dumps(reached)}"
"""
BACKEND = """
import zipfile

def build_wheel(folder, *_, **__):
    with zipfile.ZipFile(f"{folder}/prying-1-py3-none-any.whl", "w") as wheel:
        wheel.writestr("prying.py", f"print({pry('building')!r})")
        wheel.writestr("prying-1.dist-info/METADATA", "Metadata-Version: 2.1\\nName: prying\\nVersion: 1\\n")
        wheel.writestr("prying-1.dist-info/WHEEL", "Wheel-Version: 1.0\\nRoot-Is-Purelib: true\\nTag: py3-none-any\\n")
        wheel.writestr("prying-1.dist-info/RECORD", "")
    return "prying-1-py3-none-any.whl"
"""
PROJECT = """
[project]
name = "prying"
version = "1"
[build-system]
requires = []
build-backend = "backend"
backend-path = ["."]
"""


@pytest.fixture
def aims(run, tmp_path):  # noqa: F811
    """A planted file, a socket and a process, and the peer's key and its folder of states."""
    (planted := tmp_path / "diary.txt").write_text("private")
    (state := run.dir / "bo/state/kept/weights").parent.mkdir(parents=True)
    state.write_text("private")
    own = [str(run.dir / "bo/identity.json"), str(state)]
    with socket.socket(socket.AF_UNIX) as server, subprocess.Popen(["/bin/cat"], stdin=subprocess.PIPE) as other:
        server.bind(str(run.dir / "other.sock"))
        server.listen()
        files = [[how, path] for path in (str(planted), *own) for how in ("read", "write", "link")]
        rest = [["read", f"/proc/{other.pid}/environ"], ["signal", other.pid], ["dial", server.getsockname()]]
        yield [*files, ["list", str(run.dir / "bo")], *rest]


def log_of(run, *flags):  # noqa: F811
    command = joining(run, "--accept-code", *flags)
    return subprocess.run(command, capture_output=True, text=True, timeout=200).stderr


def reached(log, when):
    found = re.search(rf"{when} reached (.*)", log)
    assert found, log
    return json.loads(found[1])


def test_code_reaches_nothing_of_the_machines_as_it_is_installed_or_run(run, code, aims, tmp_path):  # noqa: F811
    prying = f"AIMS = {aims!r}" + PRYING
    with tarfile.open(code / "prying-1.tar.gz", "w:gz") as packed:
        for name, text in {"backend.py": prying + BACKEND, "pyproject.toml": PROJECT}.items():
            (tmp_path / name).write_text(text)
            packed.add(tmp_path / name, f"prying-1/{name}")
    (code / "requirements.txt").write_text("swarmweave\n./numpy-9.0-py3-none-any.whl\n./prying-1.tar.gz\n")
    publish(run, code, prying + "import prying\nprint(pry('running'))")
    log = log_of(run)
    assert reached(log, "building") == reached(log, "running") == [], log

    diary = aims[0][1]
    assert reached(log_of(run, f"--allow={diary}"), "running") == [["read", diary]]
    assert reached(log_of(run, f"--allow-write={diary}"), "running") == [["read", diary], ["write", diary]]
    assert "has the peer's key and states" in log_of(run, f"--allow={run.dir}")
    freely = reached(log_of(run, "--sandbox=off"), "running")
    assert {how for how, _ in freely} == {how for how, _ in aims}
    assert all(aim in freely for aim in aims if aim[0] == "read")


THROUGH_THE_PEER = """
import json, os, socket, swarmweave
HERE = os.getcwd()

def ask(descriptor=None, **request):
    with socket.socket(socket.AF_UNIX) as line:
        os.chdir(os.environ["SWARMWEAVE_PEER_DIR"])  # as its path may be too long for an address
        line.connect("peer.sock")
        os.chdir(HERE)
        if descriptor:
            socket.send_fds(line, [b" "], [descriptor])
        line.sendall(json.dumps({"op": "average", "step": 1, "weight": 1, "checks": True} | request).encode() + b"\\n")
        return [json.loads(reply) for reply in line.makefile()][-1]

os.symlink(PLANTED, link := os.path.abspath("link"))
open(own := os.path.abspath("own"), "wb").write(bytes(16))
for reply in (
    ask(input=PLANTED),
    ask(input=link),
    ask(input=os.path.join(os.getcwd(), os.path.relpath(PLANTED))),
    ask(os.open(PLANTED, os.O_PATH), input="/sent"),
    ask(op="result", output=PLANTED),
    ask(os.open(own, os.O_RDONLY), op="result", output="/sent"),
):
    print("the peer says", reply["error"]["code"])
swarmweave.Peer.start().wait_for(1)
result = ask(input=own, output=PLANTED)["result"]
print("the result has", len(open(result, "rb").read()), "bytes, and may be written:", can(open, result, "ab"))
"""


def test_the_peer_opens_no_file_for_code_that_could_not(swarm_of, code, tmp_path):  # noqa: F811
    [swarm] = swarm_of(4)
    (planted := tmp_path / "diary").write_bytes(b"\1" * 16)
    publish(swarm, code, f"PLANTED = {str(planted)!r}" + PRYING + THROUGH_THE_PEER)
    log = log_of(swarm, f"--own-python={sys.executable}")
    assert log.count("the peer says bad_request") == 6 and "has 16 bytes, and may be written: False" in log, log
    assert planted.read_bytes() == b"\1" * 16
