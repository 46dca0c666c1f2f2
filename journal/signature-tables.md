# Verifying signatures with a table per key

## Problem

Every replica verifies every batch signature, and a bank that sends one transfer at a time signs each. libsodium takes 55 us or more for one,
so 100,000 a second need at least 5.5 of a replica's 8 cores. Most of that time decodes the key and doubles a point 253 times, although
the same 47 keys sign everything.

A randomized batch equation was ruled out without a trial: it treats points of mixed order differently from libsodium, so a member could
commit a signature that the audit refuses.

## Design

With tables of the multiples of the base point B and of a key A, the point S B - h A is a sum of 56 entries, without doublings.
Encoding it for the comparison with R takes an inversion, which up to 32 signatures share.

- **The vector lanes share one signature's terms.** One signature per lane would need 48 vector multiplications per signature in a full group of
  eight, against 51 (counted, not built), but 385 for a single one. Co-signatures arrive alone, and certificates have four signatures.
- **Limb bounds are part of the types.** `Field<Limb, bound>` makes an overflowing sum or an oversized factor a compile error. Only the multiplications,
  the carries and the canonical form need an argument by hand, which is in their comments. The three backends share the point formulas.
- **A registered key gets its table at its 64th use**, on the thread that used it: 1.5 ms and 396 KB. The base point's table is six times as large,
  and is built once. A short command never gets that far. At most 256 keys have a table, the most used ones.
- **libsodium confirms each refusal.** A bad signature costs a little more than before, and a bit flip in a table cannot incriminate anyone.

## Measurements

`signature_benchmark`: CPU time in us per signature, for messages of 96 bytes and keys drawn by Zipf's law. Each cell is the minimum, median and maximum
of 15 runs. The host, a 32-core virtual machine (AMD EPYC, family 26), had a load average of about 50, so the minima are the most comparable figures.
All backends ran on that CPU; an older one will be slower. libsodium took 55 / 90 / 103.

| Keys | Group size | Scalar | AVX2 | AVX-512 IFMA |
|---|---|---|---|---|
| 47 | 1 | 13.6 / 20.9 / 27.4 | 10.3 / 11.1 / 14.3 | 7.1 / 8.7 / 11.3 |
| 47 | 4 | 9.6 / 16.3 / 21.2 | 5.6 / 6.3 / 8.4 | 3.0 / 3.8 / 6.0 |
| 47 | 32 | 8.1 / 14.9 / 24.2 | 4.6 / 6.5 / 9.9 | 2.0 / 2.4 / 3.6 |
| 1 | 32 | 7.0 / 11.2 / 13.1 | 4.2 / 5.1 / 7.5 | 1.8 / 2.0 / 3.4 |
| 256 | 32 | 9.0 / 12.1 / 21.2 | 5.8 / 7.2 / 12.2 | 2.2 / 3.4 / 4.4 |

So the tables alone gain 41 us, the shared inversion 5, AVX2 3.5 and IFMA 6. With 5,000 keys the average was 24 us in one run,
because a third of the signatures have no table.

The window sizes are the arguments of `TableLayout`; other term counts were padded to a multiple of 8. Alternating runs, with 47 keys and groups of 32:

| Key window | Base window | Terms | Key table | Base table | AVX2 | AVX-512 IFMA |
|---|---|---|---|---|---|---|
| 5 | 13 | 71 | 83 KB | 7.9 MB | 5.4 / 9.7 / 11.1 | 2.1 / 3.6 / 3.8 |
| 6 | 13 | 63 | 136 KB | 7.9 MB | 4.9 / 5.7 / 7.8 | 2.1 / 2.3 / 3.6 |
| 7 | 14 | 56 | 231 KB | 15 MB | 4.8 / 8.6 / 9.9 | 2.0 / 3.1 / 3.9 |
| 8 | 8 | 64 | 396 KB | 0.4 MB | 5.3 / 6.7 / 10.8 | 2.1 / 2.3 / 4.8 |
| **8** | **11** | 56 | 396 KB | 2.4 MB | 4.6 / 9.0 / 9.7 | 1.9 / 2.1 / 4.0 |
| 8 | 16 | 48 | 396 KB | 50 MB | 5.1 / 6.3 / 12.2 | 2.1 / 2.3 / 3.3 |
| 10 | 12 | 48 | 1.3 MB | 4.3 MB | 5.7 / 9.3 / 11.4 | 2.0 / 3.4 / 4.4 |

The guess that the cache footprint would decide the window was wrong: the differences are within the noise. All 56 addresses are known before
the first addition and are prefetched, so 47 keys cost only 0.2 us more than one. Windows 8 and 11 had the lowest minima.

## Roofline

A signature takes 2,550 IFMA instructions. At two a cycle and the nominal 2.6 GHz that is 0.5 us, and a profile gives SHA-512 about 0.3 us more.
The measured 2 us is 0.2 cores at 100,000 a second, so these were not built:

| Option | Estimated gain |
|---|---|
| SHA-512 in vector lanes | 0.2 us, only in full groups |
| Huge pages for the tables | At most 0.2 us |
| An inversion by a binary GCD instead of Fermat's theorem | 4 us per group. It is the next step if most groups turn out to hold one signature |

On seven local replicas at 4,000 single signatures a second, the additions took 2.7% of all CPU samples, and the squarings of the inversions 2.2%.
In that run, frames were still verified one signature at a time.

## Testing

Of four faults planted in the verifier, the first unit tests missed one: comparing only 31 bytes of R. Flipping a bit of a finished signature also
changes h, so the other bytes refuse it. `ComparesEveryBitOfCommitment` alters R before signing.

## Review

A model that had not written the verifier read it line by line, and found no defect. It derived these again by hand:

| Subject | Result |
|---|---|
| Limb bounds | The comments' bounds hold for the three multiplications, the negation and both carries. The largest intermediate has the bound 1,603 (IFMA), of 8,191 allowed |
| Digits | The last row absorbs its carry for both windows, and the 8-byte reads end at offset 38 of 40 |
| Canonical forms | R is compared as bytes with a canonical encoding, so the small-order test of the sum equals libsodium's test of R. A key must encode to its own bytes, which also refuses x = 0 with the sign bit |
| Shared inversion | Every term is a curve point, also for a refused S, and the addition law is complete, so no input gives z = 0. If corrupt memory does, the whole group becomes (0, 0), is refused, and goes to libsodium |
| Table cache | Entries are never erased, and callers hold their tables by reference count. An eviction during a build discards the table, and two builds of one key give equal tables |

Random signatures almost never give a carried limb of 2^51 or more, and the unit tests force that only on the scalar multiplication. A one-off program
therefore compared 20 million products of extreme limbs on each vector backend with the scalar ones. All agreed, and the largest limbs were 249.5 units for
AVX2 (bound 251) and 249.0 for IFMA (bound 534).

The four rules were compared with libsodium's from memory, not with its source; the differential tests are the evidence for that. Since libsodium confirms
each refusal, only a libsodium that becomes stricter could disagree with `check_signatures`.

## Differential fuzzing

Each backend ran against libsodium for an hour, with no disagreement: 30.8 million verdicts for the scalar one, 31.7 for AVX2 and 33.5 for IFMA.
Between 20 and 44% were valid signatures. All three ran on one CPU that has IFMA.

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Signature verification

Replicas and C++ clients verify the signatures of frequently used keys with Lemark's own Ed25519 code, `src/crypto/ed25519_*`. It handles only public data,
and accepts exactly what libsodium accepts. It keeps a table of 396 KB for each of at most 256 configured keys, and uses AVX2 with FMA, or AVX-512 IFMA, if the CPU has them.
libsodium signs, confirms each refusal, and verifies for all other keys, for the audit and for the offline commands.
