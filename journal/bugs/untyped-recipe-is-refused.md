# With the organiser's weights, a recipe that named no types was refused

**Fixed.** PROMISE

**How it showed.** A tensor's `type` is optional in the local API. But in a run with `init --weights`, such a recipe got `wrong_recipe`: the tensor "cannot be checked once it is converted".

**Found by** a reviewer, who ran the proof of [another bug](missing-weights-hang-silently.md) again.

**Cause.** The check of conversions took no type for an unknown one.

**Fix.** A tensor without a type is checked in the type that the file has.

**Test.** `TestATensorWithoutATypeIsCheckedInTheFilesType`.

**Cost.** A trainer that converts the organiser's weights must name its types.
