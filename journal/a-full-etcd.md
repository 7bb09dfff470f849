# A full etcd, and reads through Raft

## The problem

A review against etcd's source found that the catalog leaned on how etcd treats nested transactions, in two ways.

- **At its quota, etcd 3.4 refuses a plain put and takes a nested one.** Commits and tombstones are nested, and the mark that keeps a filming camera's recording from expiring was not. So expiry could go on without it.
  etcd has since closed that gap ([etcd#22134](https://github.com/etcd-io/etcd/pull/22134)), and then takes no put at all.
- **Any nested transaction counts as a write.** Every listing and every read of the audit has a guard, so each went through Raft and onto three disks. Twenty reads added twenty entries to the log.

## The quota

| Option | Verdict |
|---|---|
| Nest the one put that was missed | The next plain put would be the same bug |
| Stop all writes at the alarm, on any release | It gives up saving on 3.4, which was promised |
| Have relays defragment and disarm by themselves | That blocks each member in turn, in an etcd that others may share |
| **Nest every put** | Chosen. A full etcd takes all writes or none. The client first did that by itself, until the fence that keeps a node to its cluster's catalog came to nest all its transactions |

With none, the cluster is as in an outage, except that reads go on. The memory store models that, and the recorder's trials run on it. Only etcd 3.4 could be installed, so no newer release was run.
Once I also gave every write one plain put, which makes 3.4 refuse what newer releases do, and filled a real etcd for 80 s during a recorded call of 50 s. Listings went on, a deletion failed and erased nothing,
and afterwards the recording was whole and the stay was billed.

Three things did differ from an outage.

- A refusal counted as a dead member, so the connection was dropped twice a second. It is now kept, and the error names the commands that make room.
- Compaction began with a put, so a full etcd was never compacted, and `defrag` could not free its history.
- Marks of filming cameras lapse meanwhile. A round of retention that finds a lapsed one now first gives ingests four seconds to renew it.

## The reads

The review proposed flattening a lone `If`. But the catalog's transactions have two at least, the guard and the roster's, and etcd has one set of comparisons at the top.

| Option | Verdict |
|---|---|
| Read both branches | The roster's other branch lists every relay, on each read |
| **Guess each branch, and read the compared keys along with it** | Chosen. A wrong guess costs one more read, and after three etcd is left to choose |

A key that is compared with a revision is guessed to have it, and one that is compared with absence is guessed to exist. Guarded reads now add no entry to the log, whichever branch they take.
