# Pages that say only what is true

**Problem.** The live call worked in Chromium on `serve`, but a walk through it as a new owner, guide and viewer found some twenty places where a page said one thing and did another.
"The call has ended" showed while the guide still heard the viewer. A tap on an empty part of the picture opened the microphone. Nothing said that voices were recorded.
*End now* was undone in 5 s by the camera's app, and a card said "Live" of a server that had stopped. An embedded player blamed the network for its site's policy.

Most had one of three causes, and each cause got one rule.

| Cause | Rule |
|---|---|
| A page kept what it had last heard | State is shown only while its source answers. The owner's lists are redrawn as unknown after one failed request, which takes at most 4 s. The player's marks and lists follow `Room.isInformed` |
| The page's words and the microphone were decided in two places | `Room.isOut` follows from the status, and decides the microphone, the voices and the buttons |
| A decision lived in a connection, which a reload or a redial replaced | The viewer's ticket is stored in the browser, and an ended call in `calls.json` and at the relays |

## Ending a call

| Option | Outcome |
|---|---|
| Refuse the camera for a minute after the end | Not built. An app may retry for ever, so any time is too short for one camera and too long for the next visit |
| A flag in `calls.json` alone, which the ingest checks | Built first. It held against the camera, but relays went on carrying voices, and a cluster without `serve` had no way to end a call |
| The relays' state alone | Not built. The ingest decides on a key without waiting, also just after a start, and so needs a copy anyway |
| Both, where an end in either is carried to the other and only opening clears them | Chosen. A crash between the two writes leaves the call ended |

`POST /api/calls/NAME/end` was documented as leaving a call usable, so it still does. The button uses the new `close`. Both keep the next visit out of the finished recording.
The dividing moment was first taken at the end. It is now taken at the opening, since no take can be starting then.

## Faded buttons

The obvious fix is `pointer-events: none` while they are faded. It was not built: a tap's press brings the buttons back, and its click comes only when the finger lifts.
So the player notes which bars could be seen at the press, and drops a click on any other. A mouse is exempt, since hovering reveals a bar. So are keys and screen readers.

## The stored ticket

In `localStorage` alone, two tabs of one browser would be one participant, and would not hear each other. In `sessionStorage` alone, a new tab would shed a mute.
The ticket is in the second, and also in the first while its viewer is muted or removed. A private window is still a new person, which only a lock stops.
This replaced the page's note of a removal, which withheld the token, and so said that the link had expired and could not be undone.

## Other people's sites

Each case is a test in `web/test/browser/embedding.test.ts`.

| The site | The player |
|---|---|
| Forbids inline styles | Works, by a constructed style sheet |
| Requires Trusted Types | Works, by a policy of its own. Vite's inline workers cannot be given one, so the build has a small plugin in their place |
| Has the relay under a path | Works, with or without the last slash |
| Exposes only a proxy | Works, by a WebSocket through the proxy as the last of three routes. If the proxy passes none, that is named |
| Lacks `blob:`, `'wasm-unsafe-eval'`, `data:` or an address | Names the source and the directive |
| Names no relay, or lacks the `.wasm` | Names the address. An answer of 500 or more still counts as an outage |
| Sandboxes its frame without `allow-same-origin` | Names that |

A violation of the policy is no proof by itself, since a player whose WebTransport is forbidden plays by WebSocket. So a cause is named only while no connection has ever opened.

Two guesses were wrong. A frame with only `allow-scripts` was expected to play. In Chromium the page is a secure context there, but its workers are not, and have no `VideoDecoder`.
And a policy without `https:` was expected to stop WebTransport, but a source with `http:` allows that too.

## Cost

The script grew from 37 to 43 kB gzipped. What only a relay's own page needs, such as the question for a name and all that concerns `serve`, is kept out of it.
[The player is still over 200 kB](bugs/the-player-outgrew-200-kb.md): 217 kB, of which 174 are WebAssembly.
