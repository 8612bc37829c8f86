# The model that goes in, and the one that comes out

Ten bugs gave another model than was named or trained, each with exit 0: rounded weights, a lost head, a config of another class, type or edition, another tokenizer.
Each had a fix of one line. But transformers has some 180 causal families, and the next would have had its own. So three rules took the place of cases.

## `init` tries the model

It loads the named model in float32, and puts its weights into the model that trainers build. It writes those under the names that a state has, beside the files that an export gets.
That folder is loaded by the class that its config names. All three must give the same logits for 16 tokens of the data, within 1e-4 of their norm. The folder then is the run's first weights, so what was tried is what is used.

- *Carry the loaded model's config to the trainers*, which would have untied a head by itself. Not taken: volunteers read only `config.json`, and the run has no place for another.
- *Keep 16-bit first weights where nothing is lost.* Not taken: the folder would no longer be what an export is. It costs twice the coordinator's disk for that file.

`init` holds two float32 copies of the model, where it held one in the file's type.

It also refuses a model that sees ahead, or whose own loss is not that of each next token.

`scripts/checks/families.py` took the 189 families of transformers 5.23.0, shrunk and saved in bfloat16, through this trial, a real step and an export. 170 had the same logits and loss, 3 were refused, and 16 could not be shrunk or run by plain transformers.
The script found ProphetNet, whose loss over several tokens was replaced without a word. Its first version also accused Qwen3.5's experts, by a chance equality in its own check, and Reformer, which seeds its own dropout. On `e8499618` the counts were the same.

The readers of `shard` and of the settings were given 90 variants of a JSON Lines file, a text and a settings file, as other editors and systems would save them. 41 gave the same result, and 17 were refused by line or cause.
In 31 the text itself differed, as by an accent's form or a space, and so did its tokens. One lacked a setting, and got the default. None crashed.

## The recipe fixes the config and the tokenizer

- *Make every `config.` setting lasting.* That would cover older runs, and name the key that differs. But those settings include the defaults of the installed transformers, so an edition could no longer upgrade it.
- *A digest of `config.json` as it is written.* Taken. An older run lacks it, and so goes on unchecked.

That alone let the first trainer choose the model. So the first weights name both digests in their metadata, and a first recipe that has others is refused.

## An export has its own edition's files

- *Put them in the state, or the ledger.* Not taken: a tokenizer has up to tens of megabytes, and volunteers have none.
- *A folder for each edition in the archive, written once the recipe is accepted.* Taken. Each state already names its edition, so `export --offline` needs nothing more.

If an edition has no folder and an earlier one has, the export fails. The volunteers' checkpoint can reach the archive before its new script has started, and a schedule would otherwise publish those weights without a config.
