# Fewer requests to a bucket

Each object of 4 s cost a bucket 24.6 requests, a third of them listings, which cost as much as writes. Each upload looked around before and after, and
each of three holders downloaded the object before it dropped its own copy.

We counted through a proxy, over 30 objects in the middle of one take of 8K on three relays.

| For each object | Before | With batches and receipts | And with blind uploads and rarer surveys |
|---|---|---|---|
| PUT | 1.0 | 1.2 | 1.2 |
| LIST | 8.3 | 2.7 | 0.5 |
| GET and HEAD | 15.3 | 8.6 | 2.0 |
| All | 24.6 | 12.5 | **3.6** |
| Downloads of the object | 3.0 | 1.4 | 1.0 |

- **Holders read back six objects at a time, and in turn.** The first leaves a receipt with the frames' hashes. The others compare their disks with that, if it is
  under 20 s old and names their archive. Disks therefore hold up to 50 s of a take. One that is full does not wait.
- **An upload that follows the same relay's last is one conditional PUT.** All that it skips is checked before anything is dropped. After any failure, or if the name is taken, it looks around as before.
- **A relay surveys a healthy bucket once a minute,** where it did so every 10 s.

| Not chosen | Why |
|---|---|
| Trusting the upload's checksum | It shows neither that a reader will find the object, nor that another holder's archive is the same one |
| Longer objects | More is lost with every relay, and a seek reads more |

At first no upload counted as following the last, since that was tied to a turn which a relay gives up whenever it is idle. With turns of 4 s, a slow store had not finished one
holder's batch when the next began, so they are 8 s. Only the count showed either.
