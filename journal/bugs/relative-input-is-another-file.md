# A relative input was read in the peer's folder

**Fixed.** WRONG

**Found by** a tester of the clients, on real processes.

**How it showed.** A trainer in Go named its input by a relative path. The peer averaged another file of that name, and said that the input had counted. A state would have been saved likewise.

**Cause.** The peer took its working folder for the trainer's.

**Fix.** The peer refuses a relative path, and the Go client makes it absolute.

**Test.** `TestARelativeInputIsTheTrainersOwn`. Python: `test_a_relative_input_is_refused_as_it_would_be_the_peers_file`.

**Cost.** A client of one's own must give absolute paths, even if it shares the peer's folder.
