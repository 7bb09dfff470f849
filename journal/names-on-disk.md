# Takes are named by their cameras, and old files stay where they are

A take's key now includes the hash of its camera's secret. Logs and archived objects were named by the number alone, so two takes could collide. Three
earlier formats must still be read, and nothing stored may be rewritten.

| Question | Options | Chosen, and why |
|---|---|---|
| Old logs | Rename them at the first start; go on under the new name; **keep the old name for good** | A log has many files, and a power cut could leave half of them renamed. Going on under a new name can leave old segments without any manifest, and so without a camera. The relay instead reads from the log's last manifest whose it is |
| An old log with no intact manifest | Ignore it; **give it to the first take of its number** | Otherwise a deletion would leave its frames on the disk |
| Old folders in the archive | Add to them; **only read and erase them** | To add to them, every upload would have to find out first whose they are. A take that spans the upgrade is in two places, which listings and reads merge. The check before a drop looks at old folders only if the new one lacks a frame |
| An old tombstone, which was for a number | It deletes every take of the number; **its own camera's, and the old folders** | A new camera may use that number, and be told that its frames are saved |
| A take that names no camera | The old name; **a camera of all zeros** | Then no new file can land on another camera's old one |
| The disk's id | A random number; **that and the relay's number** | A folder that is copied to start another relay would otherwise be one disk in two places |

## The index

A relay kept two trees for each take: of its frames' positions, and of its segments' sizes. A tree's smallest node has room for eleven entries, and nodes that
are filled in order stay half empty. Both are now sorted vectors, with 16 bytes for a frame. Keeping only every 32nd position was considered and not built:
one damaged head would then hide the frames behind it.

A relay with 100,000 takes then still needed 2.2 KiB for each, in all. Rebuilding the three trees of takes after the load, which fills their nodes, and giving a
new vector room for one entry in place of four, brought that to 1.7 KiB and about 235 MiB. Each figure is of one run.
