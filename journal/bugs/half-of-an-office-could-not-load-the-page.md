# Half of an office could not load the page

Reports: none; found while trying the limits on a peer against honest crowds.

**How it showed.** Of 300 browsers behind one address that loaded the page within a second, 161 got it. The others' connections were closed, and a browser does not try again. The first release did the same.

**Cause.** One address may have 512 of the HTTP server's 1,024 connections. A browser opens several, and each kept its place for 5 s after its last response. Any more were closed at once.

**Fix.** Four times as many connections may wait, unread, for up to 20 s. While a quarter of the places are taken, each response ends its connection (`node/src/http/listener.rs`). All 300 now load it.

**Cost.** Up to 4,096 more open sockets, but no more than a sixteenth of the limit on open files, or idle connections from one address could leave recordings none. And in a rush one TLS handshake for each file.

**Test.** `an_office_that_comes_at_once_and_keeps_its_connections_is_answered` and `those_who_wait_leave_the_files_that_a_low_limit_allows`, in that file.
