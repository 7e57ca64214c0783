# Suspecting a silent node within 300 ms

**Problem.** A silent node blocked its buckets until its eviction, so survivors' requests waited 3.3 s. A bucket
takeover is safe without any clock, and needs only a timely signal that is seldom wrong. Heartbeats go from every
member to every other each 250 ms, or 500 ms above 32 members, which is too slow for that.

## Options

Messages per second in the whole cluster, by arithmetic. Each is a TLS record on a TCP connection.

| Option | 24 nodes | 128 nodes | Verdict |
|---|---|---|---|
| The existing heartbeats | 2,208 | 32,512 | They stay, for leases and evictions |
| All-to-all heartbeats each 75 ms | 7,360 | 216,747 | Quadratic, and the first thing to suffer under overload |
| Each node probes its two ring successors | +1,280 | +6,827 | Even load, but the decision needs a further hop, and the decider does not know whom it reaches |
| The master probes all, and a deputy the master (chosen) | +640 | +3,413 | The master bears half of it. It knows at all times which members it reaches both ways |

Other members probe a node only while it is accused, and only one node is accused at a time. Otherwise an overload
that makes K of N members late would cause K times N probes per interval.

## Decisions

- **Echoes, not heartbeats.** A node that sends but does not receive blocks its buckets too.
- **Silence counts from the first unanswered probe**, on the clock that stops while the observer does not run. A voter
  that resumes and finds three queued accusations has thus waited for no time at all. In 50 simulated pauses of the
  whole host, of 0.1 to 1 s and with nodes resuming up to 100 ms apart, nobody is suspected.
- **A suspicion ends with the first echo.** The first version held it for 1 to 16 s, so that a flapping node would not
  get its buckets back. But a returned node takes them back by itself, to serve its clients, and a second silence
  during the hold then started no takeover.
- **Short stalls of many nodes lengthen the timeout.** Fifty stalls of 0.5 s, one per second over seven nodes, cause four suspicions. Only silences under 1 s
  count, so that real failures do not slow the detection of the next one.
- **Suspects accumulate.** A takeover can follow another, so a node that goes silent after another is suspected too.
  The two probers are therefore the first two members that are not suspected.

A stuck record loop stops the echoes only after 2 s, as it does the heartbeats. Long work stalls a healthy loop for
over 400 ms, and moving its buckets each time would add load.

## Measured

On 24 idle nodes of one 32-core host, whose load average was about 90 from other work, the master used 2.3% of a core
and the others 1.1 to 1.4%, including their heartbeats. Nobody was suspected in 15 s. Three pauses of one node were
suspected 227 to 230 ms after the first unanswered probe. The cost with 128 real processes, and the share of a
hypervisor's stolen time in the p99, were not measured.
