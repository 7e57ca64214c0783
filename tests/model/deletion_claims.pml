/* A stat that asks only the directory's master whether a link is delete-pending (docs/names.md).
 *
 * Nodes 0 and 1 have the link open, and node 0 deletes it. Node 1's handle can move to node 2. Each
 * of them can die. The directory's bucket can move once, and each node reports at its own time.
 * The master's record has a cached value throughout, and its answer can be delayed for any time.
 * A deletion that has lost all of its nodes is restored from their logs, behind a gate.
 *
 * Checked: a stat that begins after the deletion's acknowledgement does not succeed.
 *
 * Each value of MUTATION removes one rule, and must make the check fail.
 */

#define DELETER_ACKNOWLEDGES_BEFORE_CLAIM 1
#define OPENER_ACKNOWLEDGES_BEFORE_CLAIM 2
#define ADOPTION_ENDS_BEFORE_CLAIM 3
#define RELEASE_BEFORE_UNLINK 4
#define CLAIM_NOT_RESTORED 5
#define PROVISIONAL_RECORD_ANSWERS 6
#define ANSWER_TRUSTED_ACROSS_DEATH 7
#define ANSWER_TRUSTED_BEHIND_GATE 8
#ifndef MUTATION
#define MUTATION 0
#endif

#define BIT(node) (1 << (node))

/* Sets of nodes. */
byte openers = 3, informed, claimants, dead, acknowledgers, missing_markers;
byte recorded_claims; /* At the current master. */

bool exists = true, is_acknowledged, has_moved, is_adopting, is_gate_blocked;
byte unlinker = 255, death_count;

#define HAS(set, node) (((set) & BIT(node)) != 0)

inline release_claim(node) {
  claimants = claimants & ~BIT(node);
  recorded_claims = recorded_claims & ~BIT(node)
}

proctype node(byte self) {
end:
  do
  :: atomic { self == 0 && HAS(openers, 0) && informed == 0 -> informed = BIT(0) }
  /* The notice of the deletion. */
  :: atomic { self != 0 && HAS(openers, self) && HAS(informed, 0) && !HAS(dead, 0) &&
      !HAS(informed, self) -> informed = informed | BIT(self) }
  :: atomic { HAS(informed & openers, self) && !HAS(claimants | missing_markers, self) ->
      claimants = claimants | BIT(self); recorded_claims = recorded_claims | BIT(self) }
  :: atomic { HAS(informed & openers, self) && !HAS(acknowledgers, self) &&
      (HAS(claimants, self) || MUTATION == (self == 0 -> DELETER_ACKNOWLEDGES_BEFORE_CLAIM :
                                                         OPENER_ACKNOWLEDGES_BEFORE_CLAIM)) ->
      acknowledgers = acknowledgers | BIT(self) }
  :: atomic { self == 0 && HAS(openers, 0) && !is_acknowledged && (openers & ~acknowledgers) == 0 ->
      is_acknowledged = true }

  /* The move of node 1's handle. */
  :: atomic { self == 2 && HAS(openers, 1) && !HAS(dead, 2) && !is_adopting ->
      is_adopting = true; openers = openers | BIT(2);
      informed = (HAS(informed, 1) -> informed | BIT(2) : informed) }
  :: atomic { self == 1 && HAS(openers, 1) && HAS(openers, 2) &&
      (!HAS(informed, 2) || HAS(claimants, 2) || MUTATION == ADOPTION_ENDS_BEFORE_CLAIM) ->
      openers = openers & ~BIT(1); release_claim(1) }

  /* A close. The last one unlinks. A moving handle is not closed. */
  :: atomic { is_acknowledged && HAS(openers, self) && unlinker == 255 && (openers & 6) != 6 ->
      if
      :: openers == BIT(self) ->
        unlinker = self;
        if
        :: MUTATION == RELEASE_BEFORE_UNLINK -> release_claim(self)
        :: else
        fi
      :: else -> openers = openers & ~BIT(self); release_claim(self)
      fi }
  :: atomic { unlinker == self && HAS(openers, self) ->
      exists = false; openers = 0; release_claim(self) }

  :: atomic { HAS(missing_markers, self) ->
      missing_markers = missing_markers & ~BIT(self);
      if
      :: MUTATION != CLAIM_NOT_RESTORED -> recorded_claims = recorded_claims | (claimants & BIT(self))
      :: else
      fi }
  :: atomic { !HAS(dead, self) ->
      dead = dead | BIT(self); death_count++; is_gate_blocked = true;
      openers = openers & ~BIT(self); missing_markers = missing_markers & ~BIT(self);
      release_claim(self) }
  od
}

active proctype cluster() {
  atomic { run node(0); run node(1); run node(2) }
end:
  do
  :: atomic { !has_moved -> has_moved = true; recorded_claims = 0; missing_markers = 7 & ~dead }
  /* The replay. With a surviving opener, it finds the link delete-pending. */
  :: atomic { is_gate_blocked && (openers & informed & ~acknowledgers & ~claimants) == 0 ->
      exists = exists && !(is_acknowledged && openers == 0); is_gate_blocked = false }
  od
}

/* A stat that does not trust the answer asks the file's record, which deletion.pml models. */
active proctype stat() {
  bool must_fail, was_gate_blocked, is_undeleted;
  byte first_death_count;
  atomic {
    must_fail = is_acknowledged; was_gate_blocked = is_gate_blocked;
    first_death_count = death_count
  }
  is_undeleted = exists && recorded_claims == 0 &&
                 (missing_markers == 0 || MUTATION == PROVISIONAL_RECORD_ANSWERS);
  atomic {
    if
    :: is_undeleted && (!was_gate_blocked || MUTATION == ANSWER_TRUSTED_BEHIND_GATE) &&
       (death_count == first_death_count || MUTATION == ANSWER_TRUSTED_ACROSS_DEATH) ->
      assert(!must_fail)
    :: else
    fi
  }
}
