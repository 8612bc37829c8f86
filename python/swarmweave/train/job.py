"""What the settings make: a model, its optimizer and its data. Nothing here knows of a peer."""

import copy
import functools
import itertools
from collections.abc import Callable, Iterable, Sequence
from typing import Any, cast

import torch
from torch.optim.lr_scheduler import LambdaLR, LRScheduler
from transformers import AutoConfig, AutoModelForCausalLM, AutoTokenizer, PreTrainedConfig

from ..errors import Error
from ..messages import Gap
from ..torch import Part, ShortVectors, causal_lm, sample_at
from ..torch.activations import Codec
from ..torch.joined import join
from . import hollow, text
from .hub import fetch
from .mixture import Mixture
from .model import exported_config, fingerprint, generation_config
from .settings import Settings
from .shards import Data, Tokens


class Job:
    def __init__(self, settings: Settings) -> None:
        self.sources = [Data(place, digest, settings.stretch) for place, digest in settings.sources]
        self.data = self.sources[0]  # all have its length and its tokenizer
        self._check_sources()
        # The number of each source's first sample, as `samples` takes them.
        self.firsts = [0, *itertools.accumulate(len(source.training) for source in self.sources)]
        self.mixture = Mixture.of(settings.mixture or [(0, 1)], self.data.index.length - 1)
        self.mixture_of: Callable[[int], Mixture] = lambda _: self.mixture  # by edition; only the run knows others
        self._stream = functools.lru_cache(2)(lambda gaps: self.mixture.after(gaps, settings.rows, self.mixture_of))
        # Those that are predicted, which a sample's first is not.
        self.step_tokens = settings.microbatches * settings.rows * (self.data.index.length - 1)
        self.settings = settings = settings.in_steps(self.step_tokens)
        described_in = settings.saved_config or settings.model
        self.config = fetch(AutoConfig, described_in, revision=settings.revision)
        self.codec = cast(Codec, None if settings.codec == "none" else settings.codec)
        index, limits = self.data.index, self.config.get_text_config()
        self.vocabulary: int = limits.vocab_size
        self.decays_by_shape = False  # as in a run that an older release began, whose groups cannot change
        self.runs_microbatches = 0  # if a pipeline's steps have another count than the settings say
        self.reshuffles = True  # whether each epoch of a pipeline has an order of its own
        if index.length > (most := getattr(limits, "max_position_embeddings", index.length)):
            raise Error(f"the samples have {index.length} tokens, and the model takes {most}: shard with that --length")
        # A pipeline's place in the data is its microbatches times its rows, so with fewer it would go back.
        rows = "fixed.rows" if settings.stages > 1 else "rows"
        # What all trainers must agree on, beside what any recipe has.
        self.agreed: dict[str, object] = {"data": index.digest(), "seed": settings.order, rows: settings.rows}
        if len(self.sources) > 1:
            self.agreed |= {f"data.{n}": source.index.digest() for n, source in enumerate(self.sources) if n}
            self.agreed["mixture"] = self.mixture.encode()
        if settings.schedule == "wsd":  # a recipe samples a schedule at too few steps to be sure to see the decay
            self.agreed["decay"] = [settings.steps - settings.decay_steps, settings.steps, settings.final_share]
        if settings.phases:
            self.agreed["growth"] = self.growth
        if settings.counts_tokens:
            self.agreed["step_tokens"] = self.step_tokens
        self._written, _ = PreTrainedConfig.get_config_dict(described_in, revision=settings.revision)
        self.identity = {"fixed.model_config": fingerprint(self._written), "fixed.data_tokenizer": index.tokenizer}
        self.agreed |= self.identity

    def _check_sources(self) -> None:
        for one, other in itertools.combinations(self.sources, 2):
            if (one.index.length, one.index.tokenizer) != (other.index.length, other.index.tokenizer):
                raise Error(f"{one.place} and {other.place} do not match: shard both with one --model and --length")
            if one.index == other.index:
                raise Error(f"{one.place} and {other.place} are the same data: list it once, with both weights added")

    def fetch(self, kind: Any, **options: Any) -> Any:
        return fetch(kind, self.settings.model, revision=self.settings.revision, **options)

    def tokenizer(self) -> Any:
        """Only the organiser needs it."""
        if text.fingerprint(tokenizer := self.fetch(AutoTokenizer)) != self.data.index.tokenizer:
            data, model = self.data.place, self.settings.model
            raise Error(f"{data} was made with another tokenizer: shard with --model {model}")
        return tokenizer

    def check_data(self) -> None:
        """Reads every shard."""
        for source in self.sources:
            for tokens in itertools.chain(source.training, source.held_out):
                self._check_tokens(source, tokens)

    def _check_tokens(self, source: Data, tokens: Tokens) -> None:
        """A tokenizer may have tokens that the model lacks, such as an image's. They matter only if they occur."""
        if (largest := int(tokens.max())) >= self.vocabulary:
            raise Error(
                f"{source.place} has token {largest}, and the model's last is {self.vocabulary - 1}: "
                f"shard with --model {self.settings.model}, from text that lacks that token"
            )

    def new_model(self) -> Any:
        """Its weights are random, and follow from the seed."""
        torch.manual_seed(self.settings.seed)
        config = copy.deepcopy(self.config)  # some families change theirs
        model = AutoModelForCausalLM.from_config(config, dtype=torch.float32, trust_remote_code=False)
        torch.seed()  # each trainer has its own dropout
        if self.settings.gradient_checkpointing:
            if not model.supports_gradient_checkpointing:
                raise Error(f"{type(model).__name__} has no gradient_checkpointing: leave that setting out")
            enable = getattr(model, "activation_checkpointing_enable", None) or model.gradient_checkpointing_enable
            enable({"use_reentrant": False})  # transformers has renamed it
        return model

    def outline(self) -> Any:
        """The model without its values."""
        with torch.device("meta"):
            return self.new_model()

    def companions(self) -> list[Any]:
        """What an export needs beside its weights."""
        generation = generation_config(self.settings.model, self.settings.revision)
        return [exported_config(self.outline(), self._written), self.tokenizer(), *filter(None, [generation])]

    def build(self, stage: int, device: torch.device) -> Part:
        """Its weights count only if the run has none."""
        cut = functools.partial(causal_lm.cut, stage=stage, stages=self.settings.stages)
        module = hollow.stage_of(self.new_model, cut) if self.settings.stages > 1 else self.new_model()
        part = Part(module.to(device), *self.optimize(module))
        part.settings, part.weight_left = dict(self.agreed), self.tokens_left
        return part

    @property
    def growth(self) -> str:
        """As `swarmweave init` takes it."""
        return ",".join(f"{last}:{count}" for last, count in self.settings.phases)

    def tokens_after(self, updates: int) -> int:
        """Those of the step that follows so many."""
        return self.settings.microbatches_after(updates) * self.step_tokens // self.settings.microbatches

    def tokens_at(self, trained: float) -> int:
        """Those of the step that follows so many tokens."""
        settings = self.settings
        count = next((int(count) for until, count in settings.growth if trained < until), settings.microbatches)
        return count * self.step_tokens // settings.microbatches

    def tokens_in(self, updates: int) -> int:
        """Those that so many first steps are to have."""
        return self.settings.microbatches_in(updates) * self.step_tokens // self.settings.microbatches

    def tokens_left(self, updates: int) -> int:
        """The page's finishing date follows from this."""
        settings = self.settings
        planned = settings.microbatches_in(settings.steps) - settings.microbatches_in(updates)
        microbatches = (settings.steps - updates) * self.runs_microbatches or planned
        return max(0, microbatches) * self.step_tokens // settings.microbatches

    def optimize(self, module: torch.nn.Module) -> tuple[torch.optim.Optimizer, LRScheduler | None]:
        """Norms and biases do not decay. Muon takes the hidden matrices, short vectors all, and AdamW the rest."""
        settings, weights = self.settings, [weight for weight in module.parameters() if weight.requires_grad]
        spared = {id(weight) for weight in weights if weight.dim() <= 1}
        spared |= set() if self.decays_by_shape else _norms_and_biases(module)
        rates, matrices = self.own_rates(module), {id(weight) for weight in weights if weight.dim() == 2} - spared
        hidden = matrices - rates.keys() if settings.optimizer == "muon" else set()
        short = matrices if settings.shorter > 1 else set()
        decaying = [w for w in weights if id(w) not in spared and id(w) not in hidden and id(w) not in short]
        groups = [
            *_by_rate(decaying, rates, settings.weight_decay),
            *_by_rate([w for w in weights if id(w) in spared], {}, 0.0),
        ]
        optimizers: list[torch.optim.Optimizer] = []
        if own := [w for w in weights if id(w) in hidden]:
            if not hasattr(torch.optim, "Muon"):
                raise Error(f'optimizer = "muon" needs torch 2.9 or later, and this is {torch.__version__}')
            rate, decay = settings.learning_rate, settings.weight_decay  # scaled so, both suit AdamW too
            optimizers.append(torch.optim.Muon(own, rate, decay, adjust_lr_fn="match_rms_adamw"))
        if short_groups := _by_rate([w for w in weights if id(w) in short], rates, settings.weight_decay):
            optimizers.append(ShortVectors(short_groups, settings.learning_rate, shorter=settings.shorter))
        if groups:
            optimizers.append(torch.optim.AdamW(groups, settings.learning_rate, settings.betas, fused=True))
        return join(optimizers, [LambdaLR(each, lambda updates: settings.rate_share(updates)) for each in optimizers])

    def own_rates(self, module: torch.nn.Module) -> dict[int, float]:
        """Those of the weights that Muon does not take: the embeddings and the head. 0 is the common rate."""
        model: Any = getattr(module, "whole_model", module)
        embeddings = [owner for owner in model.modules() if isinstance(owner, torch.nn.Embedding)]
        rates = dict.fromkeys(embeddings, self.settings.embedding_rate)
        rates |= dict.fromkeys(filter(None, [model.get_output_embeddings()]), self.settings.head_rate)
        return {id(weight): rate for owner, rate in rates.items() for weight in owner.parameters()}

    def loss(self, logits: torch.Tensor, tokens: torch.Tensor) -> tuple[torch.Tensor, float]:
        """Gives a mean and its weight. A script may derive a job with another loss, and pass it to `loops.train`."""
        return causal_lm.loss(logits, tokens)

    def whole_loss(self, model: Any, tokens: torch.Tensor) -> tuple[torch.Tensor, float]:
        """Gives `loss`, plus whatever the model adds to its own, such as the balancing term of its routers."""
        zeros: list[torch.Tensor] = []

        def leave_out(*_: Any, **__: Any) -> torch.Tensor:
            zeros.append(torch.zeros((), device=tokens.device))
            return zeros[-1]

        model.loss_function = leave_out
        output = model(input_ids=tokens, labels=tokens, use_cache=False)
        loss, weight = self.loss(output.logits, tokens)
        return loss + output.loss if zeros else loss, weight  # older families never call that function, and add nothing

    def samples(self, numbers: Iterable[int]) -> torch.Tensor:
        """They are numbered through all the sources, and come source by source."""
        wanted, taken = list(numbers), []
        for source, (first, end) in zip(self.sources, itertools.pairwise(self.firsts), strict=True):
            if own := [number - first for number in wanted if first <= number < end]:
                self._check_tokens(source, tokens := source.training.take(own))
                taken.append(torch.from_numpy(tokens))
        return torch.cat(taken)

    def microbatch(self, number: int, gaps: Sequence[Gap] = ()) -> torch.Tensor:
        """The tokens of a pipeline's microbatch, counted from the run's first, with the gaps of its step's `Place`."""
        rows = self.settings.rows
        stream = self._stream(tuple(map(Gap._make, gaps)))
        return self.samples(self._sample_at(*stream.at(place)) for place in range(number * rows, (number + 1) * rows))

    def _sample_at(self, source: int, own: int) -> int:
        size = len(self.sources[source].training)
        epoch, index = divmod(own, size)
        stretches, (stretch, within) = size // self.settings.stretch, divmod(index, self.settings.stretch)
        if stretch < stretches:  # a short one at the end stays there
            stretch = sample_at(epoch * self.reshuffles * stretches + stretch, stretches, seed=self.settings.seed)
        return self.firsts[source] + stretch * self.settings.stretch + within

    def precision(self, device: torch.device) -> torch.autocast:
        is_quicker = device.type == "cuda" and torch.cuda.is_bf16_supported(including_emulation=False)
        return torch.autocast(device.type, torch.bfloat16, enabled=self.settings.mixed_precision and is_quicker)


def _norms_and_biases(module: torch.nn.Module) -> set[int]:
    """Some have a row for each expert or head, so their shapes do not tell."""
    return {
        id(weight)
        for owner in module.modules()
        for name, weight in owner.named_parameters(recurse=False)
        if "bias" in name or "Norm" in type(owner).__name__
    }


def _by_rate(weights: list[torch.nn.Parameter], rates: dict[int, float], decay: float) -> list[dict[str, Any]]:
    """Gives a group for each rate. The common one comes first, as the run's history shows the first group's."""
    groups: dict[float, list[torch.nn.Parameter]] = {0.0: []}
    for weight in weights:
        groups.setdefault(rates.get(id(weight), 0.0), []).append(weight)
    return [
        {"params": own, "weight_decay": decay} | ({"lr": rate} if rate else {}) for rate, own in groups.items() if own
    ]


def best_device() -> torch.device:
    return torch.device("cuda" if torch.cuda.is_available() else "cpu")
