# Trainers without sketches could switch off the comparison of those with them

**Fixed.** WRONG

**Found by** a developer, while fixing or reviewing other bugs. Which one was not recorded.

**How it showed.** In a stage that had never agreed, four trainers sent no sketch and three did. One of those three had other weights, and its gradient counted.

**Cause.** So that [one key cannot stop a stage](one-sketch-stops-a-stage.md), sketches were void whenever more keys handed in without one.

**Fix.** Only a single key's are, with which there is nothing to compare. Two keys' sketches count, and hand-ins without one are then refused, as they were at first.

**Test.** conductor: `TestTrainersWithoutSketchesDoNotKeepTheOthersFromBeingCompared`.

**Cost.** Two hostile keys can have the others refused in a run that only averages, until one is revoked.
