"""The short form of scripts/checks/life, which has the assertions."""

import sys

from test_publish import code  # noqa: F401

from life import tiny
from life.run import Run
from life.story import Life, Size


def test_a_run_lives_from_an_invite_to_a_published_model(code, tmp_path, monkeypatch):  # noqa: F811
    monkeypatch.setenv("OMP_NUM_THREADS", "1")
    monkeypatch.chdir(tmp_path)
    tiny.save_model(model := tmp_path / "model")
    size = Size(
        model=str(model),
        length=64,
        learning_rate=1e-3,
        link_mbit=20,
        cap_gb=0.03,
        deadline="20s",
        export_every="15s",
        requirements=code,
        own_python=sys.executable,
    )
    with Run(tmp_path) as run:
        Life(run, size).play()
