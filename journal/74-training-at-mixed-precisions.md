# Training at mixed precisions

The runs of `scripts/precision` are under way.
