# A fixed group size hid a slow link

`test_lookups_leave_a_slow_site` failed intermittently, with 16.2 s against a limit of 15.

The Python client leaves a site when one call outlasts its first timeout of 1 s while bytes still arrive. Groups of lookups
had shrunk from 256 to 32, because a replica interleaves the archive reads of a group, and 256 then got no answer in 10 s.
At the test's 32 kB/s, 32 answers take 0.94 to 0.98 s. So the client left only when noise made a call 20 ms slower.

| Group size | Slow link: calls to the slow site | Slow archive |
|---|---|---|
| 256 | Not measured again | Intermittent timeouts |
| 32 | 7 in one run, of up to 32 | Passes |
| What the last group's rate permits in a quarter of the timeout, from 32 to 256 | 2 | Passes, with groups of 32 to 82 |

The last is used. The wrong guess was that a smaller group is always safer.
