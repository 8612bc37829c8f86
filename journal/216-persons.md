# Credit and bans for a person

## The problem

Credit was kept by key, so a volunteer with three machines had three lines, and a new folder began from nothing. A ban was of one
key too. Its owner came back with a new one, unless the organiser withdrew the invite that everybody else was using.

## Options

| Who is a person | Why not, or why |
| --- | --- |
| Whoever gives the same `--name` | Anybody can take a name, to add to its credit or to have it banned, and a banned owner takes another. |
| An IP address | Homes change theirs, and a campus shares one. |
| A second key, which a volunteer copies to each machine | It joins credit up, but a banned owner makes another. |
| An account elsewhere, by OAuth | A run would depend on a third party and on a browser, and accounts are free too. |
| **Whoever holds an invite that is made out to a name** | Chosen. The organiser already decides who gets in. |

None of the others was built, and there is nothing to time.

## How

A personal ticket's ID is a hash of the name, after spaces, case and Unicode composition are evened out. That gives the rest without a new record:

- `invite` still needs no running coordinator, and a second invite in the same name is the same person.
- Certificates already name their ticket. So a ban reaches a machine that the roster has forgotten, or that a restore has lost: a coordinator revokes its key when it calls.
- The ban is the person's ID among the revoked and the withdrawn. Peers already keep both lists for a ledger that goes back.
- The name travels in the invite, and the coordinator checks it against the signed ID. Taking it out loses the shared credit, and evades no ban.

Accounts stay by key, and each line notes its person when it is made, as the roster forgets. They are added up when they are shown.

A first version let `revoke ada` prefer the person. A hostile machine could then call itself `ada`, and have the organiser ban her for good. An ambiguous name is now refused.

## What it cannot do

With a shared invite nothing tells a banned owner from a newcomer, so only withdrawing that invite keeps them out. Such machines have a line each.
Two people with one name are one person. A person can also lend their invite, and then answers for the borrower.
