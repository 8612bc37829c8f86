# A current recipe, as settings

Muon, a stable rate with a late decay, lengths in tokens and gradient checkpointing each needed a script on the undocumented `Job`. A file without the new settings gives the recipe, first weights, rates and samples that 0.2.0 gave: both releases' were compared for three files.

- **Muon** is torch's, [joined](572-several-optimizers.md) with AdamW. Its updates are scaled to AdamW's size, so that one rate serves both. It takes only matrices, so stacked experts stay with AdamW.
- **The decay** is the run's last `decay_steps`, and an edition orders it by shortening the run. "Decay from now" would need a step that no file has, and that a newcomer could not find. The recipe names the decay, since it samples a schedule only at powers of two.
- **Tokens** become steps at the file's size of a step. Counting committed tokens would make the rate depend on more than the saved count of updates. An edition with another size would count the past wrongly, so it is refused, and told to give steps. That holds too after such an edition has been taken back.
- **Checkpointing** is that of transformers. Its gain in memory was not measured on a GPU.

## Against one plain process

Twelve steps of a tiny Llama, with all four and an edition. The gap is the largest of any weight, as a share of the way that it has come.

| | Gap | Held-out loss, and the plain one |
| --- | --- | --- |
| Data-parallel | 6e-6 | 2.5782, 2.5782 |
| Two stages | 7e-6 | 2.5702, 2.5702 |
| Two stages with overlap | 0.91 | 2.5824, 2.5702 |

The first guess was that 3% would do for Muon as it is. Ten steps gave 4.5% and 6.7%. With its iteration in float32, as the test now has it, the gaps are those above, so bfloat16 was the cause.

## What is left

- A batch that grows by itself. A pipeline's microbatches are the coordinators' setting, and `global_batch` is one number of the recipe, so it is no change of the trainer alone. By hand, an edition or `set --microbatches` does it.
- `shard` on all cores, with progress, resuming and parts that merge. Many samples in one request.
- The run's whole history, and the volunteers' errors on the page.
