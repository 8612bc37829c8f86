# Who says what published code's settings are

## The problem

The first trainer that claimed to run newly published code gave its settings, and all others had to match. A hostile member is ready before any honest one has started torch.
In a trial it gave a rate of 1,000. Both honest trainers were refused, and it committed three steps alone. So one key could choose the model at each `publish`.

## Options

| Rule | |
| --- | --- |
| `publish` signs the settings | It would have to run the script, and so build the model, on a coordinator. |
| The archive's script gives them | Not every run has one, and it changes its script only at the edition's first receipt. |
| The most keys win, and the rest are refused | Whoever is outvoted has already been let in, and nothing checks a trainer again. |
| Refuse no trainer of the published code for a setting that an edition may change | Built, and taken back. |
| **Nobody trains until most of the stage's members agree** | Chosen. From then on all other settings are refused, as before. |

The first three were weighed on paper.

The members are those of the stage's last commit before the edition, so keys made since then cannot hurry it. Over half must agree. A volunteer's own script can second the code's settings.
As members may have left for good, after 30 minutes the settings of the most keys win. A tie waits: `revoke`, a newcomer or `set --recipe-from` ends it. The ledger keeps only a digest of each word, so nobody can fill the record.

Only honest peers kept that wait at first, so a key that skipped the recipe could hand in alone. The conductor now takes no hand-in for a stage until the settings are fixed.

## What is left

- Once they are, [a quick key can still commit alone](bugs/a-quick-key-shuts-the-others-out.md), as in any step. A new leader takes hand-ins until it has first read the settings.
- A stage that loses half of its members at a change waits those 30 minutes. Its trainers say why, and `status` does not.
- If no honest trainer has started the code by then, a hostile one still wins. So do more hostile keys than honest ones.
- Before a stage's first commit the first word stands, as it does for the tensors.

## What went wrong

Refusing nobody took it that signed code has the same settings everywhere, and that the sketches would find any that differ. A second reader showed that both are false. The ready trainer's settings have a digest of its data,
and the model's configuration. Those depend on the machine, and change only the gradient. An honest volunteer with other shards was let in, where it had been refused. In a pipeline that would pair one corpus's tokens with another's labels.

The poll's first draft had two holes. Any 16 members sufficed, which is few among 640. And a vote left out the settings that its trainer called implied, so the key that completed a majority could add one, and have the rest refused for lacking it.
