package control

// PersonHeader goes with a trade of bans, and has the name in the peer's invite. Its certificate has only that name's ID.
const PersonHeader = "swarmweave-person-bin"
