import itertools

import pytest
from torch.utils.data import DataLoader

from swarmweave.torch import Sampler
from swarmweave.torch.sampler import shuffled


@pytest.mark.parametrize("size", [1, 2, 7, 256, 1000])
def test_an_epoch_has_every_sample_once(size):
    assert sorted(shuffled(index, size, "key") for index in range(size)) == list(range(size))


def test_a_lone_peer_gets_whole_epochs_in_new_orders(swarm_of):
    _, ada = swarm_of(None, "ada")
    sampler = Sampler(ada, 100)
    first, second = list(sampler), list(sampler)
    assert sorted(first) == sorted(second) == list(range(100))
    assert sorted(first) != first != second


def test_no_sample_is_dealt_twice_to_peers_that_come_and_go(swarm_of, together):
    swarm, ada, ben = swarm_of(None, "ada", "ben", coordinators=3)

    def draw(peer, batches):
        loader = DataLoader(range(10_000), batch_size=8, sampler=Sampler(peer, 10_000))
        return [index for batch in itertools.islice(loader, batches) for index in batch.tolist()]

    drawn = together(draw, [ada, ben] * 3, [5, 50] * 3)
    ben.daemon.kill()
    swarm.leader().kill()
    drawn += together(draw, [ada, swarm.add_peer("ben"), swarm.add_peer("cai")], [20] * 3)
    assert len(set(itertools.chain(*drawn))) == sum(map(len, drawn)) == 225 * 8
