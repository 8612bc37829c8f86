"""Turns documents of any length into the tokens that each would have as a whole."""

import array
import collections
import copy
import itertools
import re
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np

from .documents import Document
from .shards import token_type

# A piece ends where a word does, and is tokenized behind so much of what came before it.
WORD_END, CONTEXT_CHARACTERS = re.compile(r"(?<=\w)(?=\W)"), 256


class Piece(NamedTuple):
    before: str  # empty at the start of a document
    text: str
    is_last: bool


class Encoded(NamedTuple):
    tokens: bytes  # as a shard has them
    lookalikes: collections.Counter[str]  # of special tokens


class Encoder:
    """Text that spells a special token stays text, unless the corpus means those tokens."""

    def __init__(self, tokenizer: Any, means_special_tokens: bool = False) -> None:
        self.tokenizer, self.means_special_tokens = tokenizer, means_special_tokens
        self.vocabulary: int = max(tokenizer.get_vocab().values()) + 1
        added = {number: token.content for number, token in tokenizer.added_tokens_decoder.items() if token.special}
        self._special = added | dict(zip(tokenizer.all_special_ids, tokenizer.all_special_tokens, strict=True))
        self._spelling = re.compile("|".join(map(re.escape, self._special.values())) or "(?!)")
        self._special.pop(tokenizer.unk_token_id, None)  # which any text may need
        # The library's own call also finds each token's place in the text, which takes a tenth longer.
        self._encode_slowly("")  # sets the backend up for these options
        self._backend = copy.deepcopy(getattr(tokenizer, "backend_tokenizer", None))
        if self._backend:
            self._backend.encode_special_tokens = not means_special_tokens
        marked, plain = tokenizer("a")["input_ids"], self._encode(["a"])[0]
        self._start = list(itertools.takewhile(lambda token: token not in plain, marked[:-1] if plain else marked[:1]))
        self._end = [] if tokenizer.eos_token_id is None else [tokenizer.eos_token_id]

    def encode(self, pieces: Sequence[Piece]) -> Encoded:
        tokens, lookalikes = array.array("I"), collections.Counter[str]()
        contexts = iter(self._encode([piece.before for piece in pieces if piece.before]))
        for piece, whole in zip(pieces, self._encode([piece.before + piece.text for piece in pieces]), strict=True):
            own = whole[len(next(contexts)) :] if piece.before else whole
            lookalikes.update(self._spelling.findall(piece.text))
            if not self.means_special_tokens and not self._special.keys().isdisjoint(own):
                own = self._spelled_out(own)
            tokens.fromlist((own if piece.before else self._start + own) + self._end * piece.is_last)
        return Encoded(np.asarray(tokens).astype(token_type(self.vocabulary)).tobytes(), lookalikes)

    def _encode(self, texts: list[str]) -> list[list[int]]:
        if self._backend:
            return [encoding.ids for encoding in self._backend.encode_batch_fast(texts, add_special_tokens=False)]
        return [self._encode_slowly(text) for text in texts]

    def _encode_slowly(self, text: str) -> list[int]:
        options = {"add_special_tokens": False, "split_special_tokens": not self.means_special_tokens}
        return list(self.tokenizer(text, verbose=False, **options)["input_ids"])

    def _spelled_out(self, tokens: list[int]) -> list[int]:
        """A unigram model has its special tokens among its words, and finds them in any text that it normalises so."""
        letters = {token: list(self._special[token]) for token in self._special.keys() & set(tokens)}
        ids = self.tokenizer.convert_tokens_to_ids
        return [each for token in tokens for each in (ids(letters[token]) if token in letters else [token])]

    def pieces(self, document: Document) -> Iterator[Piece]:
        if isinstance(document, str):
            yield Piece("", document, True)
            return
        before, text = "", ""
        for more in document:
            text += more
            if cut := self._seam(text, len(text) - len(more)):
                yield Piece(before, text[:cut], False)
                before, text = text[cut - CONTEXT_CHARACTERS : cut], text[cut:]
        if text:
            yield Piece(before, text, True)

    def _seam(self, text: str, start: int) -> int | None:
        """Finds a place to cut at, from `start` on: what follows it does not change the tokens before it."""
        for found in WORD_END.finditer(text, max(start, CONTEXT_CHARACTERS), len(text) - CONTEXT_CHARACTERS):
            around = text[found.start() - CONTEXT_CHARACTERS : found.start() + CONTEXT_CHARACTERS]
            if any(mark.start() < CONTEXT_CHARACTERS < mark.end() for mark in self._spelling.finditer(around)):
                continue
            half, whole = self._encode([around[:CONTEXT_CHARACTERS], around])
            if whole[: len(half)] == half:
                return found.start()
        return None
