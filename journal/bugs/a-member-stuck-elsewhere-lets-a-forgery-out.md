# A member that was stuck in another stage let a stranger's state out

**Fixed.** WRONG, SECURITY

**Found by** the simulator: `lies` 9900129.

**How it showed.** A stage's last member was moved to another stage, and got stuck there. Newcomers to its old stage were then given the forged state of a key that had never trained, though the true one could still be made.

**Cause.** Such bytes are held back while a member may come to the state. One that said it was stuck was taken to be unable to, whichever stage it meant.

**Fix.** Being stuck counts only for the stage that the member is heading for.

**Test.** `TestAMemberThatIsStuckInAnotherStageLetsNoStrangersStateOut`.

**Cost.** An honest [heir's state is held back](an-heirs-state-is-held-back.md) in that case too, as it already was beside a member that had moved and was not stuck.
