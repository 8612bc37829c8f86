# Who says what published code's settings are

## The problem

The first trainer that claims to run newly published code gives its settings, and all others must match. A hostile member is ready before any honest one has started torch.
In a trial it gave a rate of 1,000. Both honest trainers were refused, and it committed three steps alone. So one key can choose the model at each `publish`. [That is still open](bugs/a-member-gives-an-editions-settings.md).

## Options

| Rule | |
| --- | --- |
| `publish` signs the settings | It would have to run the script, and so build the model, on a coordinator. |
| The archive's script gives them | Not every run has one, and it changes its script only at the edition's first receipt. |
| Nobody trains until two or three keys agree | It stops one key. But a coordinator does not know how many peers run the code, so a lone trainer would wait for ever. |
| The most keys win, and the rest are refused | Whoever is outvoted has already been let in, and nothing checks a trainer again. |
| Refuse no trainer of the published code for a setting that an edition may change | Built, and taken back. |

The others were weighed on paper.

## What went wrong

The last rule took it that signed code has the same settings everywhere, and that the sketches would find any that differ. A second reader showed that both are false. The ready trainer's settings have a digest of its data,
and the model's configuration. Those depend on the machine, and change only the gradient. An honest volunteer with other shards was let in, where it had been refused. In a pipeline that would pair one corpus's tokens with another's labels.

A silent fault among honest peers is worse than an attack whose every refusal names the attacker. A fix must refuse, and so needs either the organiser's word or a way to put an outvoted trainer out.
