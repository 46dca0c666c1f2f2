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
