"""Runs that are made with no --values, and whose trainers each make other first weights."""

from learner import FollowsRecipe
from programs import Stuck, wait_for


def begin(s):
    """The first trainer makes its weights alone, and sleeps before anybody has fetched them. It wakes in step 2."""
    first = s.trainers[0]
    first.goes_first = True
    wait_for("the first weights", lambda: first.state)
    with first.peer.asleep():
        FollowsRecipe.may_begin.set()
        s.await_commit(s.others(first))


def another_learning_rate(s):
    """Two trainers are restarted with it, and hand in and save regardless. Meanwhile a sound one joins."""
    wrong = s.trainers[3:5]
    for trainer in wrong:
        trainer.rate = "0.1"
    refusals = [wait_for("a refusal", lambda t=trainer: t.refusal) for trainer in wrong]
    if not all("rate is 0.1 in place of 0.001" in refusal for refusal in refusals):
        raise Stuck(f"the refusals do not say what differs: {refusals}")
    with s.during("refused", names=[t.peer.name for t in wrong]):
        s.await_steps(3)
        s.await_commit([s.add_peer()])
        s.await_steps(3)
    for trainer in wrong:
        trainer.rate = FollowsRecipe.rate
