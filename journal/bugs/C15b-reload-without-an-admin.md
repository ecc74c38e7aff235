# C15b: a reload could lock out every admin

**Found by** the review of 0b1e928.

**How it showed.** `tidemark reload` took an empty `users.toml`, as a failed copy leaves. Nobody could log in, so only SIGHUP could mend it.

**Cause.** An empty file is a well-formed list of users.

**Fix.** A node that has an admin refuses a reload that would leave it none, and changes nothing.

**Test.** `TestAReloadThatWouldLeaveNoAdminChangesNothing`.

**Cost.** To be rid of the last admin, add another first.
