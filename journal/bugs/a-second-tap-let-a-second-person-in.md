# A second tap let a second person in

Found by an independent test (pages-2).

**How it showed.** Two taps on *Let in*, 0.6 s apart, admitted two people.

**Cause.** The next row slid under the finger, and new knocks could enter above older ones.

**Fix.** Knocks keep their order of arrival, and ignore the pointer for a second after a row has moved.

**Test.** `a new knock moves no row, and one that is answered counts as a move`, in `web/test/knocks.test.ts`.
