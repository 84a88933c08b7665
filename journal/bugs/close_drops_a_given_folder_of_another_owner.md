# `close --rows A --rows B` ignores the readable folder B if the caller owns A and not B, and says that rows "have not come"

**Found by.** An independent test of salvage, by a model.

**How it showed.** Either folder alone is read. It happens when an operator, or the user on a file system that maps
owners, adds a gathered folder. Trigger: two given folders with different owners.

**Cause.** Other users' folders were left out without a word, if any folder was the caller's own.

**Fix.** They are still left out, since anybody can make the temporary folder that a printed command names. They now
count as unread, so `close` names them and exits with 1 if rows are lacking.

**Test.** `tests/bugs/salvage/close_drops_a_given_folder_of_another_owner.py`.
