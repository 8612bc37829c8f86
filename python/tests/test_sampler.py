import itertools

import pytest
from torch.utils.data import DataLoader

from swarmweave import WrongRecipe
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


def test_each_dataset_has_whole_epochs_of_its_own(swarm_of):
    _, ada = swarm_of(None, "ada")
    begun = list(itertools.islice(first := iter(Sampler(ada, 100)), 40))
    rest, second = zip(*zip(first, Sampler(ada, 60, name="second"), strict=True), strict=True)
    assert (sorted([*begun, *rest]), sorted(second)) == (list(range(100)), list(range(60)))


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


def test_another_length_or_seed_is_refused_unless_it_has_a_name_of_its_own(swarm_of):
    swarm, ada, eve = swarm_of(None, "ada", "eve", coordinators=3)
    first = next(iter(Sampler(ada, 100)))
    swarm.leader().kill()
    for size, seed in (99, 0), (100, 1):
        with pytest.raises(WrongRecipe, match=f"{size} samples, shuffled by seed {seed}.* had .100 samples"):
            next(iter(Sampler(eve, size, seed=seed)))
    assert next(iter(Sampler(eve, 100))) != first
    assert sorted(Sampler(eve, 1, name="second")) == [0]
    with pytest.raises(WrongRecipe):
        next(iter(Sampler(ada, 2, name="second")))
