/*
 * The election of docs/spec/log-protocol.md: candidates that all stand at once, and stores that are slow to
 * sync. log.pml shows that any election is safe. This shows that one ends, and that its winner stays.
 *
 * Time. Spin's `timeout` is true only when nothing else can happen, so it stands for a long time. A back-off
 * is long, since it doubles until it outlasts any message. A sync may be long too, and then either ends first.
 *
 * The network. Each candidate has one request on its way to each store, which arrives at any time.
 */

#define STORES 3
#define NONE 0
#define PREPARE 1
#define LEAD 2
#define RESIGN 3

byte promised[STORES]; /* On its disk. */
byte promising[STORES];
bit led[STORES];
#define IS_UP(s) ((s) < LIVE_STORES)
#define SYNCS(s) (promising[s] > promised[s])

typedef Request {
  byte intent;
  byte epoch;
};
Request request[CANDIDATES * STORES];
#define REQUEST(c, s) request[(c) * STORES + (s)]

byte winners;
hidden byte i;

active [LIVE_STORES] proctype Store() {
  byte c;
  bit is_slow;
end:
  do
  :: atomic {
       request[_pid].intent || request[STORES + _pid].intent ||
       request[(CANDIDATES - 1) * STORES + _pid].intent ->
       if
       :: REQUEST(0, _pid).intent -> c = 0
       :: REQUEST(1, _pid).intent -> c = 1
       :: REQUEST(CANDIDATES - 1, _pid).intent -> c = CANDIDATES - 1
       fi;
       if
       :: REQUEST(c, _pid).epoch >= promising[_pid] ->
          if
          :: REQUEST(c, _pid).intent == PREPARE && !led[_pid] -> promising[_pid] = REQUEST(c, _pid).epoch
          :: REQUEST(c, _pid).intent == LEAD -> promising[_pid] = REQUEST(c, _pid).epoch; led[_pid] = true
          :: REQUEST(c, _pid).intent == RESIGN && REQUEST(c, _pid).epoch == promising[_pid] -> led[_pid] = false
          :: else
          fi
       :: else
       fi;
       REQUEST(c, _pid).intent = NONE;
       REQUEST(c, _pid).epoch = 0;
       c = 0;
       if :: is_slow = SYNCS(_pid) :: is_slow = false fi
     }
  :: atomic { SYNCS(_pid) && (!is_slow || timeout) -> promised[_pid] = promising[_pid]; is_slow = false }
  od
}

#define TWO(holds) (holds(0) + holds(1) + holds(2) >= 2)
#define ANY(holds) (holds(0) || holds(1) || holds(2))

#ifdef NO_WORD_OF_A_SYNC
#define IS_VACANT(s) (IS_UP(s) && !led[s])
#else
#define IS_VACANT(s) (IS_UP(s) && !led[s] && !SYNCS(s))
#endif
#define HAS_PROMISED(s) (promised[s] == epoch && !SYNCS(s))
#define IS_LED(s) led[s]
#define FOLLOWS(s) (promised[s] == epoch && led[s])
#define IS_HIGHER(s) (promised[s] > epoch)
#define HAS_KEPT(s) (promised[s] == epoch)
#ifdef NO_THIRD_STORE
#define IS_FENCED(keeps) ANY(IS_HIGHER)
#else
#define IS_FENCED(keeps) (ANY(IS_HIGHER) && !TWO(keeps))
#endif
#ifdef NO_BACKOFF
#define HAS_WAITED true
#else
#define HAS_WAITED (timeout || promised[0] + promised[1] + promised[2] == 0)
#endif
#ifdef NO_KNOWN_LEADER
#define HAS_WON true
#else
#define HAS_WON TWO(FOLLOWS)
#endif

#define ME (_pid - LIVE_STORES)
inline ask_all(what) {
  for (i : 0 .. LIVE_STORES - 1) { REQUEST(ME, i).intent = what; REQUEST(ME, i).epoch = epoch }
}

active [CANDIDATES] proctype Candidate() {
  byte epoch, rounds;
end_polling:
  atomic {
    TWO(IS_VACANT) && HAS_WAITED ->
    rounds++;
    assert(rounds <= 2);
    for (i : 0 .. STORES - 1) { epoch = (promised[i] > epoch -> promised[i] : epoch) }
    epoch = (epoch / CANDIDATES + 1) * CANDIDATES + ME
  }
  d_step { ask_all(PREPARE) }
  if
  :: ANY(IS_HIGHER) || TWO(IS_LED) -> goto end_polling
  :: atomic { TWO(HAS_PROMISED) && !ANY(IS_HIGHER) -> ask_all(LEAD) }
  fi;
  if
  :: atomic { IS_FENCED(HAS_KEPT) -> ask_all(RESIGN) }; goto end_polling
  :: atomic { HAS_WON && !IS_FENCED(HAS_KEPT) -> winners++ }
  fi;
end_leading:
  IS_FENCED(FOLLOWS) -> assert(false)
}

/* It waits for good unless somebody wins. */
active proctype Run() { winners > 0 }
