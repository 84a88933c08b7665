/*
 * The replicated log of docs/spec/log-protocol.md: three stores, roots that compete, readers, and stores
 * that restart with an intact, old or empty disk. test_log_model.py runs it with every rule, and
 * then without each.
 *
 * The network. What a root has sent stays in `prepared`, `proposed` and `chosen`, and any store may
 * act on it at any later time, many times, or never. That covers loss, delay, repeats and
 * reordering. A reply is a snapshot of a store. A client keeps the first of the two that it needs
 * for as long as it likes, which covers a reply that outlives its sender's disk.
 *
 * Roots. Term 1 is the first root's, term 2 the second's, and term 3 the first's again. They all
 * run at once. A record's value is the term that made it up.
 *
 * Forks, in worlds of one record. With FALSE_ALARM, store 1 believes that two disks were lost
 * when they were not. With RETURNING_DISK they truly were, before the model begins: store 0 then
 * restarts on its old disk, which has the lost record in the place of the one that the roots propose.
 *
 * With REMOVAL, someone removes the run at any time. A store that has removed it keeps its `log`
 * only so that a restored disk can have it again.
 */

#ifndef REMOVAL
#define REMOVAL 0
#endif
#ifndef FALSE_ALARM
#define FALSE_ALARM 0
#endif
#ifndef RETURNING_DISK
#define RETURNING_DISK 0
#endif
#define FORKS (FALSE_ALARM || RETURNING_DISK)
#define LOST_VALUE 9

#define STORES 3
#define EACH(s) if :: s = 0 :: s = 1 :: s = 2 fi
#define MAX(a, b) ((a) > (b) -> (a) : (b))

typedef Store {
  byte promised;
  byte committed;
  byte log[RECORDS];
  byte vote_term; /* For record number `committed`. Zero if there is no vote. */
  byte vote_value;
  byte knows[STORES]; /* Incarnations. */
  byte awaits;        /* A bit for each peer that it has yet to merge from. */
#if REMOVAL
  bit removed;
#endif
#if FORKS
  bit forked;     /* It knows that some store has voted since the loss. */
  bit has_loaded; /* It started with the record, and has yet to recover. */
  byte said[STORES]; /* What each peer last said of itself since then. */
  bit copies_lost_record;
#endif
};
Store store[STORES];

bit prepared[TERMS + 1];
byte proposed[(TERMS + 1) * RECORDS];
#define PROPOSED(term, record) proposed[(term) * RECORDS + (record)]
byte chosen[RECORDS];

byte restarts;
byte lost = STORES; /* The store whose disk lost something and has not recovered, if any. */
byte promised_records; /* The most that a root has called saved or a reader has shown. */

hidden byte i, copies;

#if REMOVAL
bit removal_is_asked, removal_is_told;
#define REMOVED(s) store[s].removed
#else
#define REMOVED(s) false
#endif
#ifdef NO_REFUSAL
#define SERVES(s) true
#else
#define SERVES(s) (!REMOVED(s))
#endif

#if FORKS
#define READY(s) (store[s].awaits == 0 && !store[s].has_loaded)
#else
#define READY(s) (store[s].awaits == 0)
#endif

/* ---- What must always hold ---- */

#define HOLDS(s, n) (store[s].committed >= (n))
#define IS_RETURNING(s) (RETURNING_DISK && !READY(s))
inline check() {
  /* No store commits anything but the one value chosen. */
  for (i : 0 .. STORES * RECORDS - 1) {
    assert(!HOLDS(i / RECORDS, i % RECORDS + 1) || IS_RETURNING(i / RECORDS) ||
           store[i / RECORDS].log[i % RECORDS] == chosen[i % RECORDS])
  }
  /* What was saved or shown is on two disks, but for one that is being refilled. */
  copies = 0;
  for (i : 0 .. STORES - 1) { copies = copies + (HOLDS(i, promised_records) || REMOVED(i) || i == lost) }
#if REMOVAL
  /* So is a removal that anyone was told of. */
  assert(!removal_is_told ||
         (REMOVED(0) || lost == 0) + (REMOVED(1) || lost == 1) + (REMOVED(2) || lost == 2) >= 2);
#endif
  assert(copies >= 2)
}

/* ---- Stores ---- */

inline commit(s, value) {
  store[s].log[store[s].committed] = value;
  store[s].committed++;
  store[s].vote_term = 0;
  store[s].vote_value = 0
}

#ifdef NO_FENCING
#define ADMITS(s, term) true
#else
#define ADMITS(s, term) (term >= store[s].promised)
#endif
#define OFFER(s, term) (store[s].committed < RECORDS -> PROPOSED(term, store[s].committed) : 0)
#define NEXT_CHOSEN(s) (store[s].committed < RECORDS -> chosen[store[s].committed] : 0)

#if FORKS
inline note_fork(s) {
  store[s].forked = true;
#ifndef NO_END_OF_COPY
  store[s].copies_lost_record = false
#endif
}
#endif

inline hear_root(s, term) {
  if
  :: d_step { READY(s) && prepared[term] && term > store[s].promised -> store[s].promised = term }
  :: d_step {
       READY(s) && OFFER(s, term) && ADMITS(s, term) && term != store[s].vote_term ->
#ifdef NO_FENCING
       store[s].promised = term;
#else
       store[s].promised = MAX(term, store[s].promised);
#endif
       store[s].vote_term = term;
       store[s].vote_value = OFFER(s, term);
#if FORKS
       if :: RETURNING_DISK || s == 1 -> note_fork(s) :: else fi
#endif
     }
  fi
}

#if FORKS
/* What a store that starts with the record makes of its peers' words, as in src/store/fork.cc. */
#define KNOWS_FORK 1
#define LACKS 2   /* It has recovered, and does not hold this store's record even as a vote. */
#define DIFFERS 4 /* It has committed another. */
#define SAID(s, step, what) ((store[s].said[((s) + (step)) % STORES] & (what)) == (what))
#define EITHER(s, what) (SAID(s, 1, what) || SAID(s, 2, what))
#define BOTH(s, what) (SAID(s, 1, what) && SAID(s, 2, what))

#if defined(NO_PROOF_OF_A_FORK)
#define IS_PROVEN(s) EITHER(s, KNOWS_FORK)
#elif defined(NO_COMPARISON)
#define IS_PROVEN(s) BOTH(s, KNOWS_FORK | LACKS)
#elif defined(NO_SECOND_WORD_OF_A_FORK)
#define IS_PROVEN(s) (EITHER(s, DIFFERS) || (BOTH(s, LACKS) && EITHER(s, KNOWS_FORK)))
#else
#define IS_PROVEN(s) (EITHER(s, DIFFERS) || BOTH(s, KNOWS_FORK | LACKS))
#endif
#define MUST_YIELD(s) (store[s].has_loaded && !store[s].forked && IS_PROVEN(s))
#ifdef NO_WAIT_FOR_A_TAKER
#define IS_OPEN(s) false
#else
#define IS_OPEN(s) (!store[s].forked && BOTH(s, LACKS))
#endif
#ifdef NO_OFFER
#define OFFERS(s) (store[s].has_loaded && RETURNING_DISK)
#else
#define OFFERS(s) (store[s].has_loaded && BOTH(s, LACKS) && !EITHER(s, KNOWS_FORK))
#endif

inline take_word(s, peer) {
  store[s].said[peer] = store[s].has_loaded * (
      KNOWS_FORK * store[peer].forked +
      LACKS * (READY(peer) && !HOLDS(peer, 1) && store[peer].vote_value != store[s].log[0]) +
      DIFFERS * (HOLDS(peer, 1) && store[peer].log[0] != store[s].log[0]))
}

inline forget_words(s) {
  store[s].has_loaded = false;
  for (i : 0 .. STORES - 1) { store[s].said[i] = 0 }
}

inline judge(s) {
  if
  /* It then recovers as if its disk had been empty, though no disk may count as lost for that. */
  :: d_step {
       MUST_YIELD(s) ->
       store[s].committed = 0;
       store[s].log[0] = 0;
       store[s].awaits = 7 & ~(1 << s);
       forget_words(s);
       check()
     }
  :: d_step {
       store[s].has_loaded && store[s].awaits == 0 && !MUST_YIELD(s) && !IS_OPEN(s) ->
       forget_words(s);
       if :: lost == s -> lost = STORES :: else fi;
       check()
     }
  /* The lost record comes back. It has been read from the old disk some time ago. */
  :: d_step {
       store[s].copies_lost_record ->
       store[s].copies_lost_record = false;
       if
       :: !HOLDS(s, 1) -> assert(chosen[0] == 0 || chosen[0] == LOST_VALUE);
                          chosen[0] = LOST_VALUE;
                          commit(s, LOST_VALUE)
       :: else
       fi
     }
  fi
}
#define MAY_COPY_FROM(peer) (!RETURNING_DISK || READY(peer))
#else
#define MAY_COPY_FROM(peer) (!REMOVED(peer))
#endif

inline merge(s, peer) {
  store[s].awaits = store[s].awaits & ~(1 << peer);
#ifdef NO_BOTH_PEERS
  store[s].awaits = 0;
#endif
  for (i : 0 .. STORES - 1) {
    store[peer].knows[i] = MAX(store[peer].knows[i], store[s].knows[i]);
    store[s].knows[i] = store[peer].knows[i]
  }
#if FORKS
  take_word(s, peer);
#endif
#if REMOVAL && !defined(NO_MERGED_REMOVAL)
  store[s].removed = REMOVED(s) || REMOVED(peer);
#endif
#ifndef NO_MERGED_PROMISES
  store[s].promised = MAX(store[s].promised, store[peer].promised);
#endif
#ifndef NO_MERGED_RECORDS
  do
  :: store[s].committed < store[peer].committed && !REMOVED(peer) ->
     commit(s, store[peer].log[store[s].committed])
  :: else -> break
  od;
#endif
#ifndef NO_MERGED_VOTES
  if
  :: store[s].committed == store[peer].committed && store[peer].vote_term > store[s].vote_term ->
     store[s].vote_term = store[peer].vote_term;
     store[s].vote_value = store[peer].vote_value
  :: else
  fi;
#endif
  if :: READY(s) && lost == s -> lost = STORES :: else fi;
  check()
}

inline hear_peer(s, peer) {
  if
  :: d_step { store[s].awaits & (1 << peer) -> merge(s, peer) }
  :: d_step {
       store[s].committed < store[peer].committed && MAY_COPY_FROM(peer) ->
       commit(s, store[peer].log[store[s].committed])
     }
#if FORKS
  :: d_step { store[s].has_loaded && !(store[s].awaits & (1 << peer)) -> take_word(s, peer) }
  :: d_step { !store[s].has_loaded && READY(peer) && store[peer].forked -> note_fork(s) }
  :: d_step { OFFERS(peer) && !store[s].forked && !HOLDS(s, 1) -> store[s].copies_lost_record = true }
#endif
  fi
}

/* Goes back to any earlier state, down to that of an empty disk. */
inline lose_disk(s) {
  lost = s;
#if REMOVAL
  if :: store[s].removed = false :: skip fi;
#endif
  do :: store[s].promised > 0 -> store[s].promised-- :: break od;
  do
  :: store[s].committed > 0 -> store[s].committed--; store[s].log[store[s].committed] = 0
  :: break
  od;
  store[s].vote_term = store[s].promised;
  do
  :: store[s].vote_term > 0 -> store[s].vote_term--
  :: store[s].vote_term == 0 || OFFER(s, store[s].vote_term) -> break
  od;
  store[s].vote_value = OFFER(s, store[s].vote_term);
  store[s].knows[(s + 1) % STORES] = 0;
  store[s].knows[(s + 2) % STORES] = 0
}

inline restart(s) {
  restarts++;
  store[s].knows[s]++;
  store[s].awaits = 7 & ~(1 << s);
  if
  :: lost == STORES || lost == s -> lose_disk(s)
  :: RESTARTS > 1 /* With its disk intact, perhaps while another recovers. */
  fi;
#if FORKS
  forget_words(s);
  if
  :: RETURNING_DISK -> store[s].committed = 0; commit(s, LOST_VALUE); store[s].forked = false
  :: !RETURNING_DISK && lost == s -> store[s].forked = false
  :: !RETURNING_DISK
  fi;
  store[s].has_loaded = HOLDS(s, 1);
#endif
#ifdef NO_RECOVERY
  store[s].awaits = 0;
  lost = STORES;
#endif
  check()
}

active [STORES] proctype Stores() {
end:
  do
  :: hear_root(_pid, 1)
#if TERMS > 1
  :: hear_root(_pid, 2)
#endif
#if TERMS > 2
  :: hear_root(_pid, 3)
#endif
  :: d_step {
#ifdef NO_CHAIN_CHECK
       NEXT_CHOSEN(_pid) && store[_pid].vote_value ->
#else
       NEXT_CHOSEN(_pid) && store[_pid].vote_value == NEXT_CHOSEN(_pid) ->
#endif
       commit(_pid, store[_pid].vote_value);
       check()
     }
  :: hear_peer(_pid, (_pid + 1) % STORES)
  :: hear_peer(_pid, (_pid + 2) % STORES)
#if REMOVAL
  /* From whoever has asked, from a reader or from a peer, and also while it recovers. */
  :: d_step { removal_is_asked && !REMOVED(_pid) -> store[_pid].removed = true }
#endif
#if FORKS
  :: judge(_pid)
#endif
  /* The stores are alike, so the first to restart may as well be store 0. */
  :: atomic { restarts < RESTARTS && _pid <= restarts -> restart(_pid) }
  od
}

/* ---- Quorums ---- */

#ifdef NO_INCARNATIONS
#define AGREES(s) true
#else
#define AGREES(s) (store[s].knows[s] == seen[s] && store[s].knows[first] == seen[first])
#endif

#define FIRST(s, holds, take) \
  :: d_step { READY(s) && holds(s) -> first = s; take(s); \
              for (i : 0 .. STORES - 1) { seen[i] = store[s].knows[i] } }
#define SECOND(s, holds, take, alone, then) \
  :: d_step { (s != first || alone) && READY(s) && holds(s) && AGREES(s) -> take(s); \
              first = 0; seen[0] = 0; seen[1] = 0; seen[2] = 0; then }
/* Waits for replies from two stores for which `holds` does. If `alone`, one store will do. */
#define TWO(holds, take, alone, then) \
  if FIRST(0, holds, take) FIRST(1, holds, take) FIRST(2, holds, take) fi; \
  if SECOND(0, holds, take, alone, then) SECOND(1, holds, take, alone, then) \
     SECOND(2, holds, take, alone, then) fi

#define ANY(s) SERVES(s)
#define NOTHING(s) skip
#define HAS_BASE(s) (SERVES(s) && HOLDS(s, base))

#ifndef NO_TWO_PROMISES
#define NO_TWO_PROMISES false
#endif
#ifndef NO_TWO_VOTES
#define NO_TWO_VOTES false
#endif
#ifndef NO_TWO_COMMITS
#define NO_TWO_COMMITS false
#endif
#ifndef NO_TWO_ANSWERS
#define NO_TWO_ANSWERS false
#endif
#ifndef NO_TWO_REMOVALS
#define NO_TWO_REMOVALS false
#endif
#ifndef NO_WRITE_BACK
#define NO_WRITE_BACK false
#endif

/* ---- Roots ---- */

#define TERM (_pid - STORES + 1)
#define HAS_PROMISED(s) (SERVES(s) && store[s].promised == TERM)
#ifdef NO_REWRITE
#define HAS_VOTED(s) (store[s].committed == base && store[s].vote_value == PROPOSED(TERM, base))
#else
#define HAS_VOTED(s) (store[s].committed == base && store[s].vote_term == TERM && HAS_PROMISED(s))
#endif
#ifdef NO_HIGHEST_VOTE
#define BEATS(s) (store[s].vote_term > 0 && best_term == 0)
#else
#define BEATS(s) (store[s].vote_term > best_term)
#endif

inline take_promise(s) {
  if
  :: store[s].committed > base || (store[s].committed == base && BEATS(s)) ->
     base = store[s].committed;
     best_term = store[s].vote_term;
#ifndef NO_ADOPTION
     value = store[s].vote_value
#endif
  :: else
  fi
}

inline propose() {
  if :: base < RECORDS -> PROPOSED(TERM, base) = (value -> value : TERM) :: else fi;
  best_term = 0;
  value = 0
}

inline choose() {
  assert(chosen[base] == 0 || chosen[base] == PROPOSED(TERM, base));
  chosen[base] = PROPOSED(TERM, base);
  base++
}

inline report_saved() {
  promised_records = MAX(promised_records, base);
  check()
}

active [TERMS] proctype Root() {
  byte first, seen[STORES], base, best_term, value;
  prepared[TERM] = true;
  TWO(HAS_PROMISED, take_promise, NO_TWO_PROMISES, propose());
  do
  :: base < RECORDS ->
     TWO(HAS_VOTED, NOTHING, NO_TWO_VOTES, choose());
     TWO(HAS_BASE, NOTHING, NO_TWO_COMMITS, report_saved(); propose())
  od
}

/* ---- Readers, one after another. None knows what the last one saw. ---- */

#define take_mark(s) base = MAX(base, store[s].committed)

inline report_shown() {
  assert(base >= owed); /* After a removal, it owes more than there is, and so must show nothing. */
  report_saved();
  base = 0;
  owed = 0
}

active [READERS] proctype Reader() {
  byte first, seen[STORES], base, owed;
  do
#if REMOVAL
  :: owed = (removal_is_told -> RECORDS + 1 : promised_records);
#else
  :: owed = promised_records;
#endif
     TWO(ANY, take_mark, NO_TWO_ANSWERS, skip);
     TWO(HAS_BASE, NOTHING, NO_WRITE_BACK, report_shown())
  od
}

/* ---- Whoever removes the run, or reads that it is removed. ---- */

#if REMOVAL
inline report_removed() {
  removal_is_told = true;
  check()
}

active proctype Remover() {
  byte first, seen[STORES];
  removal_is_asked = true;
  TWO(REMOVED, NOTHING, NO_TWO_REMOVALS, report_removed())
}
#endif
