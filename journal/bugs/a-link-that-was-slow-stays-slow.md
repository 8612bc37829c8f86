# A link that was slow is paced as slow for the rest of a pipeline's step

**Open.** MINOR

**Found by** the simulator, in `custody --ahead` 610001230.

**How it shows.** All uplinks trickle for 35 s. For 190 s afterwards one station still sends a microbatch every 12 s.

**Cause.** The conductor's estimate stays low, as no round runs. A station probes only with activations of over 64 KiB, and the story's are smaller.

**Not tried yet.** Probe with several small parcels in a row, or with filler.

**Test.** `TestAPipelineRegainsItsSpeedOnceItsLinksHave` is expected to fail.
