# The other stages applied a diverged replica's microbatches

**Fixed.** WRONG

**Found by** earlier tests and readings: the review of `394f3b0` listed it as known.

**How it showed.** In a pipeline, a replica with wrong weights was left out of its own stage's average. The activations and gradients that it had passed on counted in all the others.

**Cause.** A refusal was taken for a matter of one stage.

**Fix.** If a replica that took microbatches is outvoted, member or not, its stage aborts, and so do all. It then gets no microbatches until it has shown the right weights in two committed steps,
unless nobody else could do them. So a trainer that gets every update wrong costs one step, and not every other. Microbatches that are only lost with a dead peer abort nothing.

**Tests.** `TestADivergedReplicasMicrobatchesAbortAPipelinesStep` and `TestAReplicaThatWasOutvotedGetsNoMicrobatchesAtFirst`.

**Cost.** A step for each refusal. A replica that died before its hand-in was [not found out at first](dead-replica-taints-a-pipeline.md).

**Attacked** by somebody else: on real processes, with two stages of three and one false sketch. Both stages aborted that step, the replica got no microbatches in the next two, and then worked again.
