"""Turns the text on standard input into byte-pair tokens, in the .npy file that its argument names."""

import sys

import numpy
from model import VOCABULARY
from tokenizers import ByteLevelBPETokenizer

paragraphs = [" ".join(part.split()) + "\n" for part in sys.stdin.buffer.read().decode(errors="ignore").split("\n\n")]
tokenizer = ByteLevelBPETokenizer()
tokenizer.train_from_iterator(paragraphs, vocab_size=VOCABULARY, show_progress=False)
tokens = [token for encoding in tokenizer.encode_batch(paragraphs) for token in encoding.ids]
numpy.save(sys.argv[1], numpy.array(tokens, dtype=numpy.uint16))
print(len(tokens), "tokens")
