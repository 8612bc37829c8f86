"""A volunteer takes `swarmweave` from its own binary, and all other packages from the pins that the run's code has."""

import subprocess
import sys

# What the `transformers` extra has gained since 0.2.0, and what code that was published then therefore lacks.
GAINED = ["pyarrow", "backports.zstd"]


def test_the_ready_trainer_needs_no_package_that_an_earlier_release_did_not_pin():
    script = f"import sys; sys.modules.update(dict.fromkeys({GAINED})); import swarmweave.train.commands"
    subprocess.run([sys.executable, "-c", script], check=True)
