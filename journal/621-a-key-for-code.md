# A key for code

**Problem.** The run's key is in every coordinator's folder and backup, and it signed the code that 640 machines run. [316](316-who-can-sign-code.md) left that, as a second key could not reach an existing run's volunteers.

**The rule.** A volunteer trusts one key: at first the one that its invite names, or else the run's. A *handover* moves that trust on. It has the new key and the digests of the earlier code that stays good, and both keys sign those bytes.
The ledger only carries handovers. Each volunteer checks them, and keeps the result in its folder, with the keys that it has left, to which it never returns. So a coordinator can withhold a handover, but cannot make or undo one.
A new production run begins with a handover from the run's key, so it differs in nothing from a stored run that has moved its key out. That is what 316 missed.

The command and the lock are in the signed bundle, as before. An edition only names a digest.

## Options

Only the chosen ones were built.

| Question | Option | Why, or why not |
| --- | --- | --- |
| Earlier code | Stays good under its old key | So would a thief's. |
| | Sign it anew | The digest covers the signature, and receipts and recipes name it. |
| | **The handover lists it** | `rekey` checks each bundle by the old key first, so a changed ledger gets nothing onto the list. |
| A lost key | The run's key names the next | Then a backup can too. |
| | A new invite does | "Your invite has expired, use this one" is too easy a lie. |
| | **Each volunteer gives `--new-code-key`** | Nothing else tells the organiser from a thief. The refusal does not print the new key, or people would paste a thief's. |
| Where `init` puts it | The user's folder of settings | The service's home is the coordinator's folder. |
| | **Beside the folder** | `publish` finds it there, so scripts go on. The organiser must still move it off the machine. |
| `restore --production` | Makes a key | Two restores would make two, and strand the volunteers of the first. |
| | **`status` asks for `rekey`** | |

The key's file has its handovers too. So `rekey` can write the file first and lose nothing in a crash, and `publish` mends a ledger that was restored from before it.

A first draft noted every key before the trusted one as left. A coordinator could then have listed the organiser's next key first, and barred it for good.

## What is left

- A machine that has not heard of a handover trusts the key that its invite names. For a stored run's invite, that is the run's key.
- Whoever has the run's key can print an invite that names another key. To a new folder that is like a stranger's run: only the fingerprint that it shows differs.
- `publish` and `rekey` need the key on a coordinator's machine while they run. Signing elsewhere is not built.
- The run's key can still choose any edition that is good, and the weights that it loads.
