# A long document got other tokens than its tokenizer gives

**Fixed.** WRONG

**How it showed.** With Llama 2's kind of tokenizer, a text gained a space every 65,536 characters.

**Found by** a model testing the ready trainer from outside.

**Cause.** Each piece was tokenized as the start of a text. A cut could also fall inside a token, such as two line breaks. And only a BOS was kept of what a tokenizer puts in front.

**Fix.** A piece ends at a word's end where the tokenizer, when asked, starts a token. It is tokenized behind the 256 characters before it, whose tokens are dropped. A document begins with the tokenizer's whole prefix.

**Test.** `test_a_long_document_has_the_tokens_of_the_whole`, with three tokenizers.

**Cost.** Such a text now gives other shards, with another digest. A stretch with no word's end is held in memory whole.
