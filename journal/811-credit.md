# Credit that a volunteer can see

**Problem.** A volunteer's 180,810 tokens fell to 882 at a restart. Two cheats kept 16% of the leaderboard after their ban. The only public page was a bare table.

Only the chosen options were built.

| Question | Option | Why, or why not |
| --- | --- | --- |
| Who counts | The peer, in its folder | It knows no rank, nor its person's other machines, and would differ from the leaderboard. |
| | `status` asks a coordinator | A paused or offline machine would show nothing, and a script that polls would use up the key's connections. |
| | **The peer asks, and keeps the answer** | The coordinator has the sums in memory for its page. The wait grows from a second to a minute. |
| Striking | With every ban | Most bans are of faulty machines, whose earlier work was honest. |
| | Delete the account's line | The receipts that are not yet settled would bring it back, and so would a restore. |
| | **A withdrawn claim** | It is one more number among the withdrawn invites, which peers and witnesses already keep. Readers leave the line out. |
| The page | The organiser's, less some parts | Each new field would be public until somebody noticed. |
| | **A template that is given only what it shows** | It has no script, so a name has nothing to subvert. |

## In a browser

`TestThePublicPageInABrowser` has 2,000 names: markup, right-to-left text, towers of accents, blanks, and the widest letters that Unicode has. At 1,400, 390 and 320 pixels it checks that each is the text that was given, that nothing scrolls sideways, and that no row grows.
The first layout passed all but the last. The screenshots showed why: at 320 pixels three columns of figures left "Lovelace" on two lines. A phone now gets one.

An organiser may well take a form's column of addresses for the names, so the page cuts a mail address after its `@`.

## Left

Credit is the weight that a trainer claims, within the guard's limits. Nothing computes a sample again, and resting earns nothing.
