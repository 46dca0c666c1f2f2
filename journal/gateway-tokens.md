# Gateway tokens with scopes

## Problem

The gateway's one token could read and spend, and changing it needed a restart.

## Design

The token file has a line per token, and is checked four times a second. A file with one bare token, as in 1.2.0, has all scopes.

| When the file becomes invalid | Result |
|---|---|
| Keep the previous tokens, as for TLS certificates | Rejected. A typing error in another line would silently undo a revocation |
| Refuse every token | Rejected. A typing error would stop all payments |
| Apply the valid lines, and log the first invalid one | Chosen. A missing or world-readable file grants nothing |

Content counts only once two reads agree. Otherwise a write in progress could cut `TOKEN read` to `TOKEN`, which has all scopes.

The first design kept 1.2.0's tokens with spaces, by treating any line without a scope list as one token. Then the holder of
`TOKEN raed` could send that whole line and get all scopes, and the same held for `#TOKEN`. So a token has no space, and
does not start with `#`. The generated ones never did.

The first version read the file at every check. An existing test that exhausts the file descriptors then got 401, since the
read failed. Now only a changed `stat` leads to a read.
