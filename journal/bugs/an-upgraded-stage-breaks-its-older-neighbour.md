# An upgraded stage broke its older neighbour

**Fixed.** HANG

**Found by** two models, each upgrading a pipeline from 0.3.0 machine by machine.

**How it showed.** The older stage's module got one more input, `/likeness`. If it took its inputs as keywords, every step aborted.

**Cause.** That proof of a repeatable pass was sent under protocol 10, whose trainers do not take it out.

**Fix.** It is sent from protocol 11 on. Until then an upgraded trainer calls no pass repeatable, so a repair costs a whole trip.

**Test.** `test_a_neighbour_of_the_protocol_before_gets_nothing_but_the_output`.
