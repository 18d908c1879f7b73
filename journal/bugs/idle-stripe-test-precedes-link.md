# `IdleStripeTest` once failed in its setup

**Found by** a run of the whole test suite on d9d46d9a.

**Symptom.** `openStripes` threw `NoSuchElementException`.

**Cause.** By the code, a connection sends frames before it has the peer's handshake, which creates its link. The setup expected the link as soon as the first frame had arrived.

**Fix.** The setup repeats until the link exists. It still needs four stripes, and no assertion has changed.

**Cost.** None.
