"""Runs the lines of the README's real model as they are written, but for the one that installs the package.

They have a network of their own, in which a mock hub has a tiny model under that name. The index has empty wheels,
through which each volunteer's new environment finds the packages of these tests.
"""

import importlib.metadata
import json
import os
import pty
import re
import shutil
import subprocess
import sys
import sysconfig
import textwrap
import zipfile
from functools import partial
from pathlib import Path

import pytest
import transformers
from test_publish import make_wheel

from life import serving, tiny

ROOT = Path(__file__).parents[2]
APART = ["unshare", "--map-root-user", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
PACKAGES = "accelerate", "backports.zstd", "numpy", "pyarrow", "safetensors", "torch", "transformers", "urllib3"
IN_SANDBOX = "/usr/src"  # a folder that any system has, and that confined code may read
PATIENCE_S = 900
AWAITS_THE_EXPORT = "until [ -s out/kept/exports/step-0000010-*/evaluation.json ]; do sleep 1; done; kill $(jobs -p)"


def lines_of_the_example():
    section = (ROOT / "README.md").read_text().partition("## A real model")[2]
    install, _, rest = textwrap.dedent(re.search(r"(?m)(^    .*\n)+", section)[0]).partition("\n")
    assert install.endswith('pip install ".[transformers]"')
    return rest


def make_index(folder):
    for name in PACKAGES:
        (own := folder / name.replace(".", "-")).mkdir(parents=True)
        make_wheel(own, name.replace(".", "_"), importlib.metadata.version(name).partition("+")[0], is_empty=True)
    with zipfile.ZipFile(next(folder.glob("numpy/*.whl")), "a") as wheel:
        wheel.writestr("packages.pth", IN_SANDBOX)


def run_apart(folder):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    subprocess.run(["mount", "--bind", sysconfig.get_path("purelib"), IN_SANDBOX], check=True)
    with (
        serving.Server(partial(serving.Hub, directory=folder / "model")) as hub,
        serving.Server(partial(serving.Ranges, directory=folder / "index")) as index,
    ):
        env = {"HF_ENDPOINT": hub.url, "UV_DEFAULT_INDEX": index.url, "HOME": folder / "home", "OMP_NUM_THREADS": "1"}
        env |= {"PATH": f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"}
        env |= {"SWARMWEAVE_UP_LIMIT_MBIT": "50", "SWARMWEAVE_DOWN_LIMIT_MBIT": "50"}  # or they would take every core
        keyboard, terminal = pty.openpty()
        os.write(keyboard, b"yes\n")
        script = lines_of_the_example() + AWAITS_THE_EXPORT
        return subprocess.run(["bash", "-exc", script], cwd=folder / "clone", env=env, stdin=terminal).returncode


@pytest.mark.timeout(PATIENCE_S + 60)
def test_the_readmes_real_model_trains_and_is_exported(tmp_path):
    if not (shutil.which("unshare") and shutil.which("ip")) or subprocess.run([*APART, "true"]).returncode:
        pytest.skip("it needs Linux with user namespaces, and ip")
    tiny.save_model(tmp_path / "model")
    make_index(tmp_path / "index")
    shutil.copytree(ROOT / "docs", tmp_path / "clone/docs")
    shutil.copy(ROOT / "pyproject.toml", tmp_path / "clone")
    env = os.environ | {"PYTHONPATH": str(ROOT / "scripts/checks")}
    subprocess.run([*APART, sys.executable, __file__, tmp_path], env=env, check=True, timeout=PATIENCE_S)

    [export] = tmp_path.glob("clone/out/kept/exports/step-0000010-*")
    first, trained = map(transformers.AutoModelForCausalLM.from_pretrained, (tmp_path / "model", export))
    pairs = zip(first.parameters(), trained.parameters(), strict=True)
    assert all(0 < (after - before).abs().max() < 0.01 for before, after in pairs)  # ten steps at a rate of 1e-4
    assert 0 < json.loads((export / "evaluation.json").read_text())["loss"] < 6


if __name__ == "__main__":
    sys.exit(run_apart(Path(sys.argv[1])))
