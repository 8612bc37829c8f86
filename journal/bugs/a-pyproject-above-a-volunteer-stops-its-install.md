# No sandboxed volunteer could install below a `pyproject.toml`

**Fixed.** REFUSAL

**Found by** a model following the README, whose volunteers start in such a folder.

**How it showed.** Each installation of the run's code failed with "Permission denied".

**Cause.** uv seeks settings in every folder above its own. The sandbox let it see that the file was there, but not open it.

**Fix.** In the sandbox uv seeks nothing. It is given the owner's file, or the system's, or none. So `[tool.uv]` in a published folder no longer applies to a volunteer's installation, which the lock alone decides.

**Test.** `test_readme.py`, which runs the README's own lines below one.
