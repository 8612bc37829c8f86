import collections
import contextlib
import copy
import threading
import time

import patience
import pytest
import torch
from torch import nn

import swarmweave
from swarmweave.torch import Ends, Part, Stage, activation_bytes
from swarmweave.torch.passes import Passes
from swarmweave.torch.ties import Outsiders


def build(stage):
    layer = torch.nn.Linear(3 + stage, 4, dtype=torch.bfloat16)
    for parameter in layer.parameters():
        torch.nn.init.normal_(parameter, generator=torch.Generator().manual_seed(stage))
    module = torch.nn.Sequential(torch.nn.ReLU(inplace=True), layer)
    return Part(module, torch.optim.SGD(module.parameters(), lr=0.01, momentum=0.9))


def batch(step, microbatch):
    inputs = torch.full((2, 3), (step + microbatch) % 3, dtype=torch.bfloat16)
    return inputs, torch.zeros(2, 4, dtype=torch.bfloat16)


def test_a_peer_that_is_moved_takes_over_its_new_stages_state(swarm_of, together):
    size = activation_bytes(torch.empty(2, 4, dtype=torch.bfloat16))
    swarm, *_ = swarm_of(None, stages=2, microbatches=4, activation_bytes=size)
    peers = [swarm.add_peer(f"peer-{i}", up_limit_mbit=20, down_limit_mbit=20, timeout_s=120) for i in range(5)]
    stages_of = collections.defaultdict(list)  # by peer: the stage of each step that counted it
    digests = collections.defaultdict(set)  # by stage and step
    leaver, last_step = [], [10**6]

    def train(peer):
        stage = Stage(peer, build, batch, torch.nn.functional.mse_loss)
        while stage.steps < last_step[0] and peer not in leaver:
            part, work = stage.part, stage.step()
            if work.receipt and stage.part is part:
                assert (work.receipt.loss is not None) == (work.stage == 1)
                stages_of[peer].append(work.stage)
                digests[work.stage, stage.steps].add(part.digest())
        if peer in leaver:
            peer.close()

    def leave_a_stage_with_one_peer():
        patience.until(lambda: all(len(stages_of[peer]) >= 3 for peer in peers))
        leaver.append(min(peers, key=lambda peer: peer.status().stage_peers))
        patience.until(lambda: any(len(set(stages_of[peer])) > 1 for peer in peers))
        last_step[0] = max(step for _, step in list(digests)) + 5

    threading.Thread(target=leave_a_stage_with_one_peer, daemon=True).start()
    together(train, peers)
    assert any(len(set(stages)) > 1 for stages in stages_of.values())
    assert all(len(seen) == 1 for seen in digests.values())


def test_a_peer_that_is_moved_after_the_last_step_finishes(swarm_of, together):
    size = activation_bytes(torch.empty(2, 4, dtype=torch.bfloat16))
    swarm, *_ = swarm_of(1000, stages=2, microbatches=4, activation_bytes=size, placement="random", deadline="8s")
    peers = [swarm.add_peer(f"peer-{i}", up_limit_mbit=20, down_limit_mbit=20, timeout_s=30) for i in range(4)]
    for peer in peers:
        peer.wait_for(peers=2)
    late = [peer for peer in peers if peer.status().stage == 0]
    moved = threading.Event()

    def await_a_move(*_):  # the other stage's volunteers have finished, and have left with its weights
        while not moved.wait(0.05):
            if any(peer.status().stage == 1 for peer in late):
                moved.set()

    def train(peer):
        def build_hooked(stage):
            (part := build(stage)).optimizer.register_step_post_hook(lambda *_: await_a_move() if waits else None)
            return part

        waits = False
        stage = Stage(peer, build_hooked, batch, torch.nn.functional.mse_loss)
        while stage.steps < 3:
            waits = peer in late and stage.steps == 2
            stage.step()
        if peer not in late:
            peer.close()

    together(train, peers)
    assert moved.is_set()


@pytest.mark.parametrize("option", ["global_batch", "overlap_until", "local_steps"])
def test_a_pipeline_says_why_it_lacks_the_options_for_slow_lines(option):
    with pytest.raises(swarmweave.Error, match=f"a pipeline has no {option}, as"):
        Stage(None, None, None, None, **{option: 2})


def test_a_stage_in_16_bits_loses_none_of_many_microbatches(swarm_of):
    swarm, *_ = swarm_of(None, stages=1, microbatches=400, activation_bytes=1000)
    ones = torch.ones(1, 1).bfloat16()

    def build(_):
        return Part(module := nn.Linear(1, 1).bfloat16(), torch.optim.SGD(module.parameters()))

    stage = Stage(swarm.add_peer("ada", timeout_s=120), build, lambda *_: (ones, ones), lambda output, _: output.sum())
    while not stage.step().receipt:
        pass
    assert stage.part.module.weight.grad.item() == 1


def test_a_criterions_weight_gets_the_mean_of_its_gradients(swarm_of):
    swarm, *_ = swarm_of(None, stages=1, microbatches=4, activation_bytes=1000)
    ones, scale = torch.ones(1, 1), nn.Parameter(torch.ones(()))

    def build(_):
        return Part(module := nn.Linear(1, 1), torch.optim.SGD([*module.parameters(), scale]))

    peer = swarm.add_peer("ada", timeout_s=120)
    stage = Stage(peer, build, lambda *_: (ones, ones), lambda output, _: (output.sum() + scale, 8))
    while not stage.step().receipt:
        pass
    assert scale.grad.item() == 1


@pytest.mark.parametrize("is_given", [False, True])
def test_a_loss_that_uses_a_frozen_head_of_the_model_needs_it_in_the_stage(swarm_of, is_given):
    _, ada = swarm_of(None, "ada", microbatches=2, activation_bytes=1000)
    body, head = model = torch.nn.Sequential(torch.nn.Linear(4, 4), torch.nn.Linear(4, 4).requires_grad_(False))
    part = Part(body, torch.optim.SGD((model if is_given else body).parameters()), model=model)
    stage = Stage(ada, lambda _: part, lambda *_: (torch.ones(2, 4),) * 2, lambda x, y: (head(x) - y).square().mean())
    with contextlib.nullcontext() if is_given else pytest.raises(swarmweave.Error, match=r"the loss uses 1\.weight"):
        assert stage.step().microbatches


@pytest.mark.parametrize(
    "loss_with",
    [
        lambda _: torch.compile(lambda x, y: (x - y).square().mean(), backend="aot_eager", fullgraph=True),
        lambda weight: lambda x, _: x.to(weight).type_as(weight).sum(),
        lambda weight: lambda x, _: x.sum() + weight.data.new_zeros(()) + torch.zeros_like(weight.T).sum(),
    ],
    ids=["compiled", "cast", "new"],
)
def test_but_one_that_reads_none_of_its_values_does_not(swarm_of, loss_with):
    _, ada = swarm_of(None, "ada", microbatches=2, activation_bytes=1000)
    body, head = model = nn.Sequential(nn.Linear(4, 4), nn.Linear(4, 4))
    part = Part(body, torch.optim.SGD(body.parameters()), model=model)
    assert Stage(ada, lambda _: part, lambda *_: (torch.ones(2, 4),) * 2, loss_with(head.weight)).step().microbatches


@pytest.mark.parametrize("use", [lambda x, w: x @ w.data.T, lambda x, w: w.to(x.double()), lambda x, w: w[0] + x])
def test_a_view_or_a_copy_of_such_a_head_is_a_use_of_it(use):
    weight = nn.Parameter(torch.ones(4, 4))
    with pytest.raises(swarmweave.Error, match="the loss uses head"), Outsiders([("head", weight)]).watching([]):
        use(torch.ones(4), weight)


def numbers_under_two_leaders(swarm_of, **options):
    """Those that the script is given, in steps of 12 microbatches."""
    swarm, ada = swarm_of(None, "ada", coordinators=3, microbatches=12, activation_bytes=1000)
    leaders, asked = [swarm.leader()], set()

    def batch(step, microbatch):
        asked.add(microbatch)
        if step == 2 and leaders:
            leaders.pop().kill()
        time.sleep(0.05)
        return (torch.ones(2, 4),) * 2

    part = Part(module := nn.Linear(4, 4), torch.optim.SGD(module.parameters()))
    stage = Stage(ada, lambda _: part, batch, nn.functional.mse_loss, **options)
    while stage.steps < 3:
        asked.update(stage.step().microbatches)
    return asked


def test_a_new_leaders_microbatches_have_the_numbers_of_any_other_step(swarm_of):
    assert numbers_under_two_leaders(swarm_of, held_out=lambda _, microbatch: microbatch >= 10) == set(range(12))


def test_a_script_gets_the_numbers_that_an_older_client_gives(swarm_of, monkeypatch):
    """Those are the tasks' own. With any others, one stage's inputs would meet another's labels."""
    dealt, judged, run = set(), set(), Passes.do

    def watched(passes, event, task, data):
        dealt.add(task["microbatch"])
        return run(passes, event, task, data)

    monkeypatch.setattr(Passes, "do", watched)
    asked = numbers_under_two_leaders(swarm_of, held_out=lambda _, microbatch: judged.add(microbatch))
    assert asked == judged == dealt


def test_an_answer_that_the_peer_refuses_is_an_error_only_if_that_goes_on(swarm_of):
    _, ada = swarm_of(None, "ada", microbatches=2, activation_bytes=1000)
    part, converse = Part(module := nn.Linear(4, 4), torch.optim.SGD(module.parameters())), ada.client.converse
    stage = Stage(ada, lambda _: part, lambda *_: (torch.ones(2, 4),) * 2, nn.functional.mse_loss)
    refusals = iter([True, True, False, True, True, True])

    def refusing(line, *arguments):
        if line.op == "pipeline" and next(refusals):
            line.connection.close()
            raise swarmweave.BadInput("a task's answer is refused")
        return converse(line, *arguments)

    ada.client.converse = refusing
    assert [bool(stage.step().receipt) for _ in range(5)] == [False, False, True, False, False]
    with pytest.raises(swarmweave.BadInput):
        stage.step()


class Tied(Ends):
    def __init__(self):
        super().__init__()
        self.layer = nn.Linear(4, 4)

    def forward(self, x):
        return self.layer(x).tanh()

    def end(self, x):
        return x @ self.layer.weight


class Lost(Exception):
    pass


def test_a_rings_stages_are_repaired_after_all_others_have_contributed(swarm_of, together):
    swarm, *_ = swarm_of(None, stages=2, microbatches=6, activation_bytes=1000, placement="random", sharing="equal")
    peers = [swarm.add_peer(name, timeout_s=120) for name in ("ada", "ben", "cai", "dee")]
    model, inputs = nn.Sequential(Tied(), nn.Linear(4, 4)), torch.randn(7, 6, 2, 4)
    mishaps = {(3, 0): threading.Lock(), (5, 1): threading.Lock()}

    def build(number):
        return Part(module := copy.deepcopy(model[number]), torch.optim.SGD(module.parameters(), lr=0.3))

    def train(peer):
        def call(op, plainly=peer.client.call, **request):
            mishap = op == "contribute" and mishaps.get((request["step"], request["state"]["stage"]))
            if mishap and mishap.acquire(blocking=False):
                time.sleep(1)
                raise Lost
            return plainly(op, **request)

        peer.client.call, works = call, []
        peer.wait_for(peers=2)
        stage = Stage(peer, build, lambda step, at: (inputs[step, at],) * 2, nn.MSELoss(), max_grad_norm=0.2)
        while stage.steps < 6:
            with contextlib.suppress(Lost):
                works.append(stage.step())
        return works, stage.part.module.state_dict()

    ends, optimizer = together(train, peers), torch.optim.SGD(model.parameters(), lr=0.3)
    for step in range(1, 7):
        optimizer.zero_grad()
        nn.functional.mse_loss(model[0].end(model(inputs[step])), inputs[step]).backward()
        nn.utils.clip_grad_norm_(model.parameters(), 0.2)
        optimizer.step()
        done = [work for works, _ in ends for work in works if work.step == step and work.receipt]
        assert sorted(at for work in done for at in work.microbatches + work.ends) == sorted([*range(6)] * 3)
    assert {(receipt.step, receipt.stage) for receipt in swarm.receipts() if receipt.repairs} >= mishaps.keys()
    for works, weights in ends:
        torch.testing.assert_close(weights, model[works[-1].stage].state_dict())
