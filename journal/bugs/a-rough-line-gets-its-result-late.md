# A member on a rough line gets its result after twice the floor

**Open.** MINOR

**Found by** the simulator's sweep: `rough` 5500145.

**How it shows.** No fault strikes that member. Its line wanders between 40% and all of its rate, and stalls for up to 1.5 s. It has its result after 20 s, which is 1.9 times the floor, where the judge allows 1.75 and a second.
It counts in the step, and the others have the result after 13 s.

**Cause.** Only a part is known. The others hold the result after 12 s, when it still lacks a quarter, so the step commits without its download. Why it is so far behind was not traced.
It fetches the rest in 7 s, in which one chunk of six comes twice.

With a target, `rough` 93000000, 93000036 and 93000115 take 1.9 to 2.6 floors, and were 3 of 150 seeds. In each, one member has the result 8 to 11 s after all others, and the commit waits for it. Why it is late was not traced. 9410491001 takes 2.0 floors.

**What failed.** Nothing was built. To shorten that fetch would be work on speed, in the code that every fetch depends on.

All those seeds pass since [a sender takes no lull for a fall](../262-behind-a-household.md). But 2 of 150 fresh seeds with a target still fail so, and were not traced.

5500145 passed only by luck: 5 of 12 retakes failed on that same build.

**Test.** `TestAMemberOnARoughLineHasItsResultNearTheFloor` runs it, and is expected to fail.
