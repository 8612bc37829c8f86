"""A ready trainer for a Hugging Face causal model. docs/trainer.md is the guide, and `swarmweave-train` the command."""
