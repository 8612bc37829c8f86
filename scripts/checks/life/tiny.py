"""A Llama of 0.1M parameters whose tokens are bytes, saved as a pretrained model is, and a text. Nothing is fetched."""

import json
from pathlib import Path
from pydoc_data.topics import topics

import torch
from tokenizers import Tokenizer, decoders, models, pre_tokenizers
from transformers import LlamaConfig, LlamaForCausalLM, PreTrainedTokenizerFast

WORDS = 257


def save_tokenizer(folder: Path) -> None:
    words = ["<end>", *sorted(pre_tokenizers.ByteLevel.alphabet())]
    bytewise = Tokenizer(models.BPE({word: number for number, word in enumerate(words)}, []))
    bytewise.pre_tokenizer, bytewise.decoder = pre_tokenizers.ByteLevel(add_prefix_space=False), decoders.ByteLevel()
    PreTrainedTokenizerFast(tokenizer_object=bytewise, eos_token="<end>").save_pretrained(folder)


def save_model(folder: Path) -> None:
    save_tokenizer(folder)
    sizes = {"hidden_size": 48, "intermediate_size": 96, "num_hidden_layers": 4, "num_attention_heads": 4}
    torch.manual_seed(1)
    config = LlamaConfig(vocab_size=WORDS, tie_word_embeddings=True, bos_token_id=0, eos_token_id=0, **sizes)
    LlamaForCausalLM(config).to(torch.bfloat16).save_pretrained(folder)


def save_text(path: Path) -> None:
    """Python's own help, with a document for each topic."""
    path.write_text("".join(json.dumps({"text": text}) + "\n" for text in topics.values()))
