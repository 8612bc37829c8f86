# A peer whose trainer was refused left at once, with steps that the archive lacked

**Fixed.** LOSS

**Found by** a model testing from outside.

**How it showed.** Three volunteers restarted their script with another setting, got `wrong_recipe`, and stopped their peers. All exited with 0 in 0.6 s, and none said to keep its folder. Nine committed steps went with them.

**Cause.** A refusal exempted a peer from parting, though it says nothing against its files.

**Fix.** It parts like any other. One that is suspended, or has seen a lost step, may serve nobody, and now says to keep its folder.

**Tests.** `TestAPeerWhoseTrainerWasRefusedPartsLikeAnyOther`, `TestASuspendedPeerSaysToKeepItsFolder`.

**Cost.** Such a peer takes as long to leave as any.
