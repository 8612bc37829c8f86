import sys

import pytest
import torch

from swarmweave.torch import rooms

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="only Linux shares memory")

COUNT = 2 * rooms.LEAST_SHARED_BYTES


def opened(memory):
    """Gives a request's rooms, and those that its peer was lent."""
    memory.fit(COUNT)
    request = rooms.Rooms(memory)
    return request, request.offer()["lent"]


def task(room=None, freed=()):
    return {"shares": True, "bytes": 0, "freed": list(freed)} | ({"room": room | {"bytes": COUNT}} if room else {})


def places_used(request, answers):
    heads = [request.place([memoryview(bytes(COUNT))])[0] for _ in range(answers)]
    return {room["at"] for head in heads for room in [head["room"], *head["lent"]]}


def test_an_inputs_room_is_used_again_only_once_no_tensor_has_it():
    request, lent = opened(rooms.Memory())
    kept = request.receive(task(room := lent.pop())).view(torch.float32)[8:].data.fill_(1)
    assert room["at"] not in places_used(request, 20)
    assert kept.min() == 1
    del kept
    assert room["at"] in places_used(request, 1)


def test_an_outputs_room_is_used_again_once_the_peer_has_freed_it():
    request, _ = opened(memory := rooms.Memory())
    request.receive(task())
    head, rest = request.place([memoryview(b"ab"), memoryview(bytes(COUNT - 2))])
    assert (head["bytes"], rest, bytes(memory.at(head["room"], 2))) == (0, [], b"ab")
    assert head["room"]["at"] not in places_used(request, 20)
    request.receive(task(freed=[head["room"]["at"]]))
    assert head["room"]["at"] in places_used(request, 1)


@pytest.mark.parametrize("has_reply", [True, False])
def test_the_rooms_of_a_peer_that_may_still_write_are_never_used_again(has_reply):
    request, lent = opened(memory := rooms.Memory())
    request.end(has_reply=has_reply)
    assert any(room in lent for room in opened(memory)[1]) == has_reply
    assert (rooms.usable(memory) is memory) == has_reply


def test_an_answer_that_comes_after_its_requests_end_keeps_no_room():
    memory, places = rooms.Memory(), set()
    for _ in range(5):
        request, lent = opened(memory)
        request.receive(task())
        request.end(has_reply=True)
        request.place([memoryview(bytes(COUNT))])
        places |= {room["at"] for room in lent}
    assert len(places) <= rooms.MOST_TASKS_AHEAD + 1


def test_a_peer_that_has_not_taken_the_memory_gets_the_bytes():
    request, _ = opened(rooms.Memory())
    assert request.receive({"bytes": COUNT}) is None
    assert request.place(file := [memoryview(bytes(COUNT))]) == ({"bytes": COUNT}, file)
