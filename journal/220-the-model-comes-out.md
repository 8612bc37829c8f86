# The model comes out ready

## The problem

An export did not load until its `config.json` was copied in. Nobody saw a held-out loss unless a script spent microbatches on it, and publishing was by hand.
`export` also dialled whatever addresses the folder remembered, which for an old copy may be anybody's.

## Where the configuration and the tokenizer come from

| Option | Outcome |
| --- | --- |
| From the recipe, which has the flattened configuration | It has text only, and no tokenizer. |
| With the first weights, through the coordinators | A run from random weights has none, and it needs a new way to fetch. |
| The wrapper saves any `config` that it finds | A PEFT model's export has other names. It would then load, with random weights and a warning. |
| **A folder in the archive, which a script or a person fills** | Chosen. The Go side knows nothing of Hugging Face. |

One trap: SmolLM2's configuration says bfloat16, and `from_pretrained` heeds that. It would round away most of a short run's updates, so the ready trainer writes float32.

## Who evaluates

The archive's script has only one stage in each process, and an evaluation there would hold up its checkpoints. So a command evaluates the finished export.
That also proves that the folder loads before anything is published. It costs a process and one model's memory for each export.

## The schedule

It is by the clock, as steps vary a hundredfold in length, and checkpoints come when they are due. The last model is therefore published up to one interval after the run's end.

Exporting, evaluating and publishing are each noted in `exports.json` when done, so a kill repeats one of them at most. A folder's name has a hash of the checkpoint,
since after a restore one step can have two models. A rewind makes the next export due at once: otherwise a spoilt model would stay published for hours.
Commands get the folder in a variable, and never in their text.
