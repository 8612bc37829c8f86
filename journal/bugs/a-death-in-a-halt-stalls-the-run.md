# A lone member's death near a change stalls a pipeline

**Open.** HANG

**Found by** a model testing editions from outside.

**How it shows.** A stage's only member is killed, and code is published. The stage stays empty beside one of two, until the organiser calls the edition off.

**Cause.** [No peer is moved during a halt](../360-an-edition-begins-at-its-halt.md), and one newcomer alone may not make its checkpoint.

**Not tried yet.** Allow a move into an empty stage, and believe a mover that has trained in another. It has no test yet.
