# A shorter CI

**Problem.** CI took 59 minutes on 32 cores. These are single runs.

| Change | Result |
|---|---|
| Unity batches of 12 sources | The release build fell from 96 CPU minutes to about 50. `lemark` and `lemarkd`, with installs, fell from 239 s to 159 s, which is not the half that we aimed for |
| Only release 1.2.0 is built, in unity batches | 31 CPU minutes |
| 24 pytest workers instead of 8, beside sanitizer builds of idle priority | 507 to 669 s |
| Shards of the longest test programs | Release CTest takes 230 s, and the model checks bound it |
| Compressed debug information | The release tree has about 1 GB |

A run with a partly warm compiler cache took 33 minutes, beside other work, so the goal of 20 is missed. The builds, clang-tidy and the sanitizers' CTest use all cores.

Wrong guess: we ran the sanitizers' process tests beside their CTest. Leaders then handed over, and two tests that address the leader failed. They now run alone.

## Overlap and priorities

After these changes, one run with an empty compiler cache took 1,434 s on 32 cores, of which other work used up to eight. The previous one took 1,518 s, with 76 fewer tests of real processes.
The changes were not timed singly.

- pytest hands out single tests, and starts with the directories of long ones.
- The scenarios run in 16 shards under ASan, instead of 6. That step fell from 527 s to 237 s.
- The linters start once the sanitizer builds have ended. That gained nothing in this run, since those builds outlast pytest.
- The simulators run under `nice`. At a load average of 130, a mock replica had stalled for longer than the client's 70 ms, the client had left it, and its test had waited without a timeout.

The goal of 1,200 s is missed. The path is now the release build (125 s), the ASan, TSan and fuzz builds at idle priority (864 s), the linters (355 s) and the sanitizers' process tests (90 s).
It is bound by processor time, so the next gain must come from compiling and linting less.
