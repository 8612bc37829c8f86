import torch

import swarmweave
from swarmweave.torch import Part, Stage, activation_bytes

WIDTH, STEPS = 300, 4


def build(stage):
    layer = torch.nn.Linear(WIDTH, WIDTH, bias=False)
    torch.nn.init.constant_(layer.weight, (1 + stage) / WIDTH)
    return Part(layer, torch.optim.SGD(layer.parameters(), lr=0.01))


def batch(*_):
    return torch.ones(1, WIDTH), torch.zeros(1, WIDTH)


def test_a_slow_peer_rests_is_told_why_and_ends_with_the_run(swarm_of, together, caplog):
    size = activation_bytes(torch.empty(1, WIDTH))
    swarm, *_ = swarm_of(WIDTH * WIDTH + 128, stages=2, microbatches=4, activation_bytes=size)
    swarm.add_archive()  # or nobody with a state rests
    peers = [swarm.add_peer(f"peer-{i}", up_limit_mbit=50 if i else 0.5, timeout_s=60) for i in range(7)]
    for peer in peers:
        peer.wait_for(peers=3)
    endings = {}

    def train(peer):
        try:
            stage = Stage(peer, build, batch, torch.nn.functional.mse_loss)
            while stage.steps < STEPS:
                stage.step()
            endings[peer] = stage.steps
        except swarmweave.Stopped as stopped:
            endings[peer] = "behind" if stopped.behind else "stopped"
        peer.close()

    together(train, peers)
    assert [endings[peer] for peer in peers] in ([STEPS] * 7, ["behind"] + [STEPS] * 6)  # it may yet get the last state
    assert "this peer rests" in caplog.text
    committed = [receipt for receipt in swarm.receipts() if not receipt.aborted]
    assert len(committed) == 2 * STEPS
    assert all(named.name != "peer-0" for receipt in committed for named in (*receipt.members, *receipt.dropped))
