# A store's replacement that could never start kept a lost store from being replaced

**Found by** the simulation, when a change to the tree moved its random numbers.

**How it showed** With two stores serving, the third was not replaced within a minute.

**Cause** The replacement of another store had been accepted late. It needed the word of the lost store's host, and no place is
filled while another has a replacement.

**Fix** A store's host also withdraws a replacement that is not cleared when it misses another store.

**Test** `Replacer.RivalsNeverBlockEachOther`, whose seeds 5 and 9 failed.
