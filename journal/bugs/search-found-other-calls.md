# *Search* found other calls than were meant

**Found by.** An independent test of the pages (screens-21).

**How it showed.** "Block B" found every block, "warehouse 3" found warehouse 12, and a former title found the renamed call. "O'Brien" did not find "O’Brien".

**Cause.** Each typed word could be anywhere in the title or in the call's hidden name.

**Fix.** Each typed word must begin a word of its own in the title, and numbers and initials must be whole. Apostrophes do not count. In scripts without spaces each character is a word. A call that is renamed during a search stays on show.

**Test.** `among hundreds of calls, the owner finds an old one and its recordings, and renames it`.
