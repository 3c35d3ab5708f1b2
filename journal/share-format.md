# What a share is made of

Repair must regenerate a share byte for byte, years later and on another processor, so the format
had to be settled before the first write. `crates/protocol/dealing/src/lib.rs` specifies it and argues its
secrecy. These choices were made by reasoning; the alternatives were not built.

- **Polynomials are fixed by values, not coefficients.** The two are equivalent for secrecy, but
  t - 1 shares then need no multiplication, and Shamir's scheme and Reed-Solomon coding become one
  function. An unrelated Shamir library recovers the seed from our shares in a test.
- **Each `ssms` stripe is sealed by itself.** Sealing the batch whole would save 11 bytes a share,
  but the ciphertext would then be copied into the shares, and regenerating share 1 would mean
  encrypting all three thirds. A share is its part of the batch plus 49 bytes: 32 of the seed's
  share, 16 of seal and 1 of padding.
- **Each share is its own allocation.** Were all seven slices of one buffer, a slow acceptor's queue
  would keep seven times the memory alive that it accounts for.
- **The masks that hide the seed derive from the seed.** Independent ones would make the seed's
  sharing perfect, but the batch's secrecy is computational either way, and keepers would have to
  store them too. The price is a stronger assumption: HKDF as a random oracle, not only a
  pseudorandom function.
- **Rebuilding checks the shares it used, not only the spare ones.** An opened seal does not clear
  them: shares 1, 2 and 3 all weigh 1 at x = 0, so equal errors in two of them cancel out.
- **The search through subsets stops after 16,384.** That is all of them up to 16 acceptors. At 20
  of 40 there are 137 billion, and forgers could otherwise hold a keeper for ever.

## How we know

`tests/golden.py` is the format written a second time, in Python, and the Rust code must match its
twelve vectors. They also match with OPENSSL_ia32cap=0:0, which turns off the cipher library's
hardware paths, and under valgrind, which presents an older processor.

Seven faults were planted by hand at commit ce2c2f6: one nonce for all anchors, no masks, a tag field
left out of the seal, no checksum test, no length test, tags compared by slot alone, and one number
counted twice in a subset. Tests caught the first six. The last changed no outcome, because such a
subset yields a wrong seed and the seal refuses it.
