import subprocess
import sys

import pytest

# It sees none of the peer's processes, and has the peer's folder only at another path.
CONTAINER = ["unshare", "--user", "--map-root-user", "--pid", "--fork", "--mount-proc"]
MOUNT = 'mount --bind "$1" "$2" && mount -t tmpfs none "$1" && shift 2 && exec "$@"'

SCRIPT = """
import sys, torch, swarmweave.torch
model = torch.nn.Linear(1000, 1, bias=False)
torch.nn.init.zeros_(model.weight)
optimizer = torch.optim.SGD(model.parameters(), lr=1)
optimizer = swarmweave.torch.Optimizer(swarmweave.Peer.attach(sys.argv[1]), model, optimizer)
for _ in range(2):
    optimizer.zero_grad()
    model.weight.sum().backward()
    optimizer.step()
print(round(model.weight.mean().item()))
"""


@pytest.mark.parametrize("settings", [{}, {"noise": 0.01}])
def test_a_trainer_in_a_container_trains_and_resumes_with_a_peer_outside(swarm_of, tmp_path, settings):
    if sys.platform != "linux" or subprocess.run([*CONTAINER, "true"], capture_output=True).returncode:
        pytest.skip("this system gives users no namespaces")
    _, peer = swarm_of(None, "ada", **settings)
    command = [*CONTAINER, "sh", "-c", MOUNT, "sh", peer.dir, tmp_path, sys.executable, "-c", SCRIPT, tmp_path]
    assert [int(subprocess.check_output(command, timeout=240)) for _ in range(2)] == [-2, -4]
