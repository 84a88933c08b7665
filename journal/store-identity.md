# What a store may serve, and whose folder it takes

## An ended run

With one long-lived store down, restarting another left 0 of 50 windows of a finished run readable. A
store that starts cannot tell an old disk from a current one, so it counted for nothing until both peers
had answered. That is right for a run that may have grown, and needless for one that has ended.

| Option | Reads with | Cost |
|---|---|---|
| Count recovering stores, if two have the same end | Two intact stores | Nothing is weakened, but one survivor still serves nothing |
| A store serves alone once it has noted on disk that a second has the end | One store | Another write and message for each run. Released folders have no such note, so a lone one stays unreadable |
| **Any store whose commit mark is the end** | One store | See below |

The last can show an end that only one store has committed, and a later reader who cannot reach that store
finds the run unfinished. No window can vanish so: the end record holds none, and is proposed only once the
record before it is saved. The end is also chosen by then, so no root can put anything else there. Readers still give two stores 0.25 s first.
The simulation's checker is stricter than the promise, since it counts the end's bytes too. We left it so.

## Whose folder

A store took any folder with its index. Gossip would then copy another cluster's runs to all three, or
mix two runs of one name.

| Option | Fails when |
|---|---|
| The stores agree on a random identity when they first meet | A foreign folder among two empty ones wins. It must also hear both peers before it knows, and answers readers meanwhile |
| An identity in the cluster file | Stores are given their addresses as flags, or the file is a released one |
| **A digest of the secret, kept in the roster** | The operator changes the secret; the error says to remove the roster, which a store survives like any loss |

Every cluster already has 256 random bits of its own, so the third needs no new setting, and a store refuses before it
sends a byte. The digest has a prefix, because the plain SHA-256 of the secret is the connections' key.

## Two replacements at once

`--replace-alone` was off by default. Turning it on made seed 1401 of the simulation hang, 1 in 1,500. A replacement said
that it was serving before its roster said so. The next was started, power failed, and both came back as
empty replacements that shunned each other. A replacement now reports `serving` only once that is on its disk.

## A full disk at the start

A store that could not make its folder exited, though one that fails any later write waits and says why. A test had
been bent around that. It now waits too, and a stand-in answers `laggard runs` with the error.
