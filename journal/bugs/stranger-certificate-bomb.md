# A stranger's certificates took gigabytes of a coordinator or a peer

**Fixed.** SECURITY, CRASH

**Found by** the review of `394f3b0`.

**How it showed.** 100 connections with 260 kB of empty URIs in a second certificate took a coordinator to 2.4 GB, and a peer to 1.4 GB.

**Cause.** The limit on a stranger's bytes began after the handshake. TLS parses 256 kB of certificates before it asks whose they are, and keeps them.

**Fix.** `backlog.Ration` sits under TLS and reads 8 kB until the other end has shown its key: at the coordinator's, the peer's, the ledger's and the doctor's ports, and in the dials to peers,
to coordinators and to other ledgers, the dial-back and the doctor's. A stranger's further 8 kB are counted there too, since TLS reads messages of its own after a handshake.
8 kB still parse into half a megabyte, so `identity.CheckChain` also refuses a second certificate, or one of over 600 bytes.

**Tests.** outside: `TestCertificatesTakeLittleMemoryAtAnyPort`; control: `TestADiallerTakesNoChainOfCertificates`.

**Also.** etcd begins its first dials before they can be rationed. Its own clients are now allowed no version of TLS, so they read nothing: `TestEtcdsOwnClientsBeginNoHandshake`.

**Cost.** None measured.

**Attacked** by somebody else: an impostor at a stopped coordinator's address had 100 certificates parsed by etcd's probes and its questions about versions. Those are now rationed too (ledger: `TestACoordinatorReadsFewOfAnImpostorsCertificates`).
