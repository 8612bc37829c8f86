# A lone member's death near a change stalls a pipeline

**Fixed.** HANG

**Found by** a model testing editions from outside.

**How it shows.** A stage's only member is killed, and code is published. The stage stays empty beside one of two, until the organiser calls the edition off.

**Cause.** [No peer is moved during a halt](../360-an-edition-begins-at-its-halt.md), and one newcomer alone may not make its checkpoint.

**Fix.** At a halt, an empty stage gets one peer from a stage that has two or more. A member of the last step is believed alone in whichever stage it has made that step.

**Test.** `TestAnEmptyStageGetsOnePeerThoughAnEditionIsComing`, and "a mover stands in" of `TestAnEditionBeginsOnASettledCheckpointOrWaits`. In one rerun on real processes, on a loaded machine, four steps had followed after 71 s.

**Cost.** Both stages' files may rest on one machine each. A stage with only a newcomer, or a peer that was resting, [still holds the halt](../360-an-edition-begins-at-its-halt.md#cost).
