"""A module with its optimizer: what is averaged, stepped, saved and loaded together."""

import contextlib
import hashlib
import json
import threading
from collections.abc import Callable, Iterator
from typing import IO, Any, Protocol

import torch

from ..errors import Error
from ..messages import Json
from . import arithmetic, beginning, checkpoint, draws, factor, moves, norms, pretrained, rehearsal, setups, ties
from .carried import Carried
from .checkpoint import raw_bytes
from .joined import Optimizers, Schedulers, hooks_of, join, members


class Ends(torch.nn.Module):
    """The first stage of a model whose end shares weights with its start. A weight can be in only one stage.

    `forward` is the start. The last stage's output then comes back to `end`, and what that returns goes to the loss.
    """

    def end(self, activation: Any) -> Any:
        raise NotImplementedError


def ends_of(module: torch.nn.Module) -> Ends | None:
    """It may be wrapped, as by `torch.compile`."""
    return next((inner for inner in module.modules() if isinstance(inner, Ends)), None)


class Stepper(Protocol):
    def step_optimizer(self, learning_rate_factor: float, norm: float | None) -> None: ...

    def step_scheduler(self) -> None: ...


class Part:
    """What one peer trains: a module, its optimizer, and any scheduler, which is then stepped with the optimizer.

    Either may be a list, as of Muon for the matrices and AdamW for the rest.
    If the module is one stage of a `model`, pass that too: its tensors then have the model's names, in an export too.
    """

    def __init__(
        self,
        module: torch.nn.Module,
        optimizer: Optimizers,
        scheduler: Schedulers = None,
        model: torch.nn.Module | None = None,  # it is not kept, so the other stages' memory can be freed
    ) -> None:
        self.module = module
        self.optimizer, self.scheduler = join(optimizer, scheduler)
        setups.refuse_shards(self.module)
        if model is not None:
            ties.refuse(self.module, model)
        for member in members(self.optimizer):
            setups.level(member, self.scheduler)
        self._plain = dict([*setups.plain_names(self.module), *([] if model is None else setups.plain_names(model))])
        in_model = {} if model is None else {id(tensor): name for name, tensor in _tensors(model)}
        self.model_names = (
            set() if model is self.module else {*in_model.values(), *map(self._plainly, in_model.values())}
        )  # those of a larger model
        self._names = {name: in_model.get(id(tensor), name) for name, tensor in _tensors(self.module)}
        named = (self.module if model is None else model).named_parameters(remove_duplicate=False)
        optimized = [id(parameter) for parameter in checkpoint.parameters_of(self.optimizer)]
        self._in_model = {p: in_model[p] for p in optimized if p in in_model}  # the module lacks a criterion's
        own = {*map(id, self.module.parameters()), *optimized}
        others = None if model is None else [(name, p) for name, p in model.named_parameters() if id(p) not in own]
        self.outsiders = ties.Outsiders(others)
        self._all_names = [(name, id(parameter)) for name, parameter in named if id(parameter) in own]
        modules = [*([] if model is None else model.modules()), *self.module.modules()]
        self.config: Any = next((module.config for module in modules if hasattr(module, "config")), None)
        # PEFT's configurations, by name.
        self.adapters: Json = {name: c for module in modules for name, c in getattr(module, "peft_config", {}).items()}
        self.saved_as = pretrained.saved_as(modules, self.weights(), self.adapters)
        # The coarsest type in which any weight's first update computed. It is saved, so every replica has the same.
        self.arithmetic: str | None = None
        self.updates = 0  # one for each committed step. It is saved too.
        self.fused = arithmetic.fused_groups(self.optimizer)  # the run's first trainer's. Likewise.
        self.idle_updates = 0  # those that touched no weight. Likewise.
        self.local_offset = 0  # the local steps that earlier editions took, over this one's for each update. Likewise.
        self.edition = 0  # the run's, in the last update. Likewise.
        self.inherited: Json = {}  # another edition's settings, which are the saved state's until the next update
        self.needs_hooks_or_draws = False  # whether an update comes out the same again only with those
        self.carried = Carried()  # by the hooks
        self.overlaps = False  # whether it is a stage of a pipeline with overlap
        self.goes_by_place = False  # whether it is one whose samples follow from the run's place
        self.learning_rate_factor = 1.0  # the last update's. Such a stage saves it, as its look-ahead depends on it.
        self.is_outer = False  # whether its gradients are the changes of local steps
        self.local_factor: float | None = None  # the organiser's, as those have had it
        self.own_weight = 0.0  # that of its last hand-in
        self.weight_left: Callable[[int], float] | None = None  # in the run after so many updates. It is only shown.
        self.estimates = norms.of(self.module)
        self.spare_blocks = 0  # at the end of the vector, in a run that an older release began
        self.is_spread = False  # whether its extra values are laid out as in such a run
        self._places = _places(self.optimizer)
        self._moves: dict[str, float] = {}  # of the last update, if its state was to be saved
        self.max_grad_norm: float | None = None
        self.settings: dict[str, object] = {}  # whatever else the recipe is to hold
        self.guesser: torch.optim.Optimizer | None = None  # looks ahead in a copy's place, with overlap
        self.reading = threading.RLock()  # another thread's. Whatever changes the state only for a while holds it too.
        self.figures: list[float] = []  # numbers that are averaged along with the gradients

    def weights(self) -> dict[str, torch.Tensor]:
        """Names all parameters, frozen ones too, and persistent buffers. The optimizer's come first, in its order."""
        # It is called often, and lists of pairs would keep Python's collector busy for a model of many tensors.
        tensors = dict(_tensors(self.module))
        own, found = {id(tensor): name for name, tensor in tensors.items()}, {}
        for i, p in enumerate(checkpoint.parameters_of(self.optimizer)):
            name = own.pop(id(p), None)
            found[self._names.get(name, name) if name else self._in_model.get(id(p), f"parameter {i}")] = p
        found |= {self._names.get(name, name): tensors[name] for name in own.values()}
        return {self._plainly(name): weight for name, weight in found.items()} if self._plain else found

    def _plainly(self, name: str) -> str:
        return self._plain.get(name, name)

    def wrapped_names(self) -> dict[str, str]:
        """Gives the name that each weight has with what wraps it, such as `torch.compile`, if that is another."""
        weights = self.weights()
        return {plain: wrapped for wrapped, plain in self._plain.items() if plain in weights}

    def take_names(self, digest: str) -> None:
        """A run that an older release began has its first trainer's wrappers in its names."""
        wrapped = self.wrapped_names()
        if wrapped and digest == setups.names_digest(wrapped.get(name, name) for name in self.weights()):
            self._plain, self.saved_as = {}, {wrapped.get(name, name): names for name, names in self.saved_as.items()}

    def tied_names(self) -> dict[str, list[str]]:
        """Gives the other names of each weight that several layers share."""
        names = {id(weight): name for name, weight in self.weights().items()}
        tied: dict[str, list[str]] = {}
        for name, parameter in self._all_names:
            if parameter in names and self._plainly(name) != names[parameter]:
                tied.setdefault(names[parameter], []).append(self._plainly(name))
        return tied

    def parameters(self) -> dict[str, torch.Tensor]:
        """Names the parameters that are trained."""
        optimized = {id(p) for group in self.optimizer.param_groups for p in group["params"]}
        return {name: p for name, p in self.weights().items() if p.requires_grad and id(p) in optimized}

    def frozen(self) -> list[torch.Tensor]:
        """The weights that nothing may change: all that are neither trained nor small buffers."""
        optimized = {id(p) for group in self.optimizer.param_groups for p in group["params"] if p.requires_grad}
        return [w for w in self.weights().values() if id(w) not in optimized and not _is_small_buffer(w)]

    def buffers(self) -> dict[str, torch.Tensor]:
        return {name: t for name, t in _tensors(self.module) if not isinstance(t, torch.nn.Parameter)}

    def statistics(self) -> list[torch.Tensor]:
        """The buffers that each peer moves with its own samples, which are those of torch's norm layers."""
        normed = {id(getattr(norm, name)) for norm in norms.layers(self.module) for name in norms.STATISTICS}
        return [tensor for _, tensor in _tensors(self.module) if id(tensor) in normed]

    def updated_buffers(self) -> dict[str, torch.Tensor]:
        """The other small buffers. Only a hook of the optimizer may change them, so they follow from the results."""
        normed = set(map(id, self.statistics()))
        return {name: t for name, t in _tensors(self.module) if _is_small_buffer(t) and id(t) not in normed}

    def has_spoilt_statistics(self) -> bool:
        return any(tensor.isnan().any() for tensor in self.statistics() if not tensor.is_meta)

    def hooks(self) -> list[int]:
        """Names the hooks of the optimizer's step."""
        return [hook for hooks in hooks_of(self.optimizer) for hook in hooks]

    def norm(self) -> float:
        return arithmetic.norm(p.grad for p in self.parameters().values() if p.grad is not None)

    def clip(self, norm: float | None = None) -> None:
        """In a pipeline, `norm` is that of all the stages' gradients together."""
        arithmetic.separate_gradients(self.parameters().values())
        if not self.max_grad_norm:
            return
        # As clip_grad_norm_ does. In float32 the factor is the same to the bit, in whichever order the sum was taken.
        total = torch.tensor(self.norm() if norm is None else norm, dtype=torch.float32, device="cpu")
        if (share := (self.max_grad_norm / (total + 1e-6)).item()) < 1:
            for parameter in self.parameters().values():
                if parameter.grad is not None:
                    parameter.grad.mul_(share)

    def update(
        self,
        learning_rate_factor: float = 1.0,
        norm: float | None = None,
        *,
        to_save: bool = False,
        by: Stepper | None = None,
    ) -> None:
        self._moves, stepper = {}, by or self
        with moves.measuring(self._updated, self._moves) if to_save else contextlib.nullcontext():
            stepper.step_optimizer(learning_rate_factor, norm)
        stepper.step_scheduler()
        self.updates += 1

    def step_scheduler(self) -> None:
        if self.scheduler:
            self.scheduler.step()

    def _updated(self) -> dict[str, torch.Tensor]:
        """What an update changes, under the names that a saved state has."""
        trained = self.parameters()
        return trained | self.updated_buffers() | checkpoint.optimizer_tensors(self.optimizer, trained)

    def step_optimizer(self, learning_rate_factor: float = 1.0, norm: float | None = None) -> None:
        """Clips the gradients, and steps with them."""
        self.clip(norm)
        weights = checkpoint.parameters_of(self.optimizer)
        unread = rehearsal.now_unread_rates(self) if learning_rate_factor != 1 else ()
        with (
            factor.applied(self.optimizer, learning_rate_factor, unread),
            arithmetic.common_betas(self.optimizer),
            arithmetic.updating(weights),
        ):
            if not self._updates_anew(weights):
                self.optimizer.step()
            else:
                with arithmetic.Types() as types:
                    types.coarsest = getattr(torch, self.arithmetic or "float32")
                    self.optimizer.step()
                self.arithmetic = str(types.coarsest).removeprefix("torch.")

    def _updates_anew(self, weights: list[torch.Tensor]) -> bool:
        """Whether this update is the first for some weight, as far as the optimizer's state shows."""
        state, used = self.optimizer.state, [weight for weight in weights if weight.grad is not None]
        return any(not self.arithmetic or (state and not state.get(weight)) for weight in used)

    def gradients(self) -> dict[str, torch.Tensor]:
        """Gives room for each gradient, laid out as its parameter is. One that this peer did not use gets zeros."""
        gradients = {}
        arithmetic.separate_gradients(self.parameters().values())
        for name, parameter in self.parameters().items():
            if parameter.grad is None:
                parameter.grad = torch.zeros_like(parameter)
            elif parameter.grad.stride() != parameter.stride():
                parameter.grad = torch.empty_like(parameter).copy_(parameter.grad)
            gradients[name] = parameter.grad
        return gradients

    def has_moved(self) -> bool:
        """Whether a parameter has been given another device or layout than the optimizer's state was made for."""
        return self._places != _places(self.optimizer)

    def place_state(self) -> None:
        """Puts the optimizer's state where the parameters are."""
        checkpoint.place_state(self.optimizer, self.optimizer.state_dict())
        self._places = _places(self.optimizer)

    def digest(self) -> str:
        """Hashes the trained weights. Replicas that agree on it are byte-identical."""
        digest = hashlib.sha256()
        for parameter in self.parameters().values():
            digest.update(raw_bytes(parameter))
        return digest.hexdigest()[:32]

    def save(self, file: IO[bytes]) -> None:
        """Writes the same bytes for the same state, however the part came by it."""
        file.writelines(self._lay_out({}).pieces())
        file.flush()

    def to_save(self) -> checkpoint.StateFile:
        """Lays out the file that the peer is given."""
        return self._lay_out(self._moves)

    def _lay_out(self, last_moves: dict[str, float]) -> checkpoint.StateFile:
        notes: Json = {"arithmetic": self.arithmetic, "updates": self.updates} | (
            {"idle_updates": self.idle_updates} if self.idle_updates else {}
        )
        if offset := self.inherited["optimizer"].get("local_offset") if self.inherited else self.local_offset:
            notes["local_offset"] = offset
        if self.fused:
            notes["fused"] = self.fused
        if self.overlaps:
            notes["learning_rate_factor"] = float(self.learning_rate_factor)
        schedule = self.scheduler.state_dict() if self.scheduler else None
        if self.edition:
            notes["edition"] = self.edition
        if self.inherited:
            notes["groups"], schedule = self.inherited["optimizer"]["groups"], self.inherited.get("scheduler")
        newer = {buffer: value for estimate in self.estimates for buffer, value in estimate.to_save().items()}
        weights = {name: newer.get(weight, weight) for name, weight in self.weights().items()}
        agreement = self._kinds() | {"moves": last_moves}
        return checkpoint.lay_out(weights, self.optimizer, schedule, notes, agreement)

    def _kinds(self) -> Json:
        """Tells the peer how to compare another's computation of this state: see docs/local-api.md."""
        frozen, statistics, weights = set(map(id, self.frozen())), set(map(id, self.statistics())), self.weights()
        return {
            "frozen": {name: True for name, weight in weights.items() if id(weight) in frozen},
            "statistics": {name: True for name, weight in weights.items() if id(weight) in statistics},
        } | ({"coarse": dict.fromkeys(self.parameters(), True)} if self.arithmetic in ("bfloat16", "float16") else {})

    def _take_kernels(self, file: Any) -> None:
        """Comes before a load, which puts the optimizer's counts where its kernels want them."""
        saved = json.loads((file.metadata() or {}).get("optimizer", "{}"))
        self.fused = arithmetic.fuse(self.optimizer, saved.get("fused") if saved else self.fused)

    def load(self, path: str) -> None:
        with checkpoint.opened(path) as file:
            self._take_kernels(file)
        notes = checkpoint.load(path, self.weights(), self.optimizer, self.scheduler)
        self.arithmetic, self.idle_updates = notes.get("arithmetic"), notes.get("idle_updates", 0)
        self.learning_rate_factor = notes.get("learning_rate_factor", 1.0)
        self.local_offset = notes.get("local_offset", 0)
        self.edition, self.inherited = notes.get("edition", 0), {}
        self.updates, self._moves = notes.get("updates", self.updates), {}
        self._places = _places(self.optimizer)

    def beginning(self) -> beginning.Beginning:
        """Notes what the part is like, the first time. Only a model that is partly frozen can have new adapters."""
        frozen, needs_base = set(map(id, self.frozen())), beginning.may_depend_on_base(self.adapters.values())
        base = {name: w for name, w in self.weights().items() if needs_base and id(w) in frozen}
        return beginning.of(self.optimizer, self.scheduler, self.parameters() if frozen else {}, base)

    def make_first(self, path: str) -> None:
        """Loads the organiser's file, which may lack adapters."""
        with checkpoint.opened(path) as file:
            self.beginning().check_base(file, given := set(file.keys()))
        new = {name: weight for name, weight in self.parameters().items() if name not in given}
        if rearranged := [name for name in new if self.saved_as.get(name) == set()]:
            raise Error(
                f'the organiser\'s weights lack "{rearranged[0]}", which save_pretrained rearranges: ask for a run '
                "from a folder that it has written with save_original_format=False"
            )
        self.load(path)
        self.fused = arithmetic.fused_groups(self.optimizer)
        self.updates, self.local_offset, self.learning_rate_factor = 0, 0, 1.0  # an export has those of its own run
        for name in draws.replaceable(new, surely=False):
            draws.redraw(name, new[name])
        self.beginning().complete(self.optimizer)

    def load_first(self, path: str, checked: Json, *, has_begun: bool) -> None:
        """Loads a state that another peer has made from the organiser's file, and takes its word for nothing."""
        with checkpoint.opened(path) as file:
            self.beginning().check_new(file, checked, has_begun=has_begun)
            self._take_kernels(file)
            checkpoint.load_checked(file, checked, self.weights(), self.optimizer)
        self.beginning().complete(self.optimizer)
        self.arithmetic, self.updates, self.idle_updates, self._places = None, 0, 0, _places(self.optimizer)
        self.local_offset = 0


def _tensors(module: torch.nn.Module) -> Iterator[tuple[str, torch.Tensor]]:
    """Lists the tensors of a module's `state_dict`, each under its first name."""
    seen = set()
    for prefix, owner in module.named_modules():
        for name, tensor in (owner._parameters | owner._buffers).items():
            if tensor is not None and name not in owner._non_persistent_buffers_set and id(tensor) not in seen:
                seen.add(id(tensor))
                yield f"{prefix}.{name}" if prefix else name, tensor


def _places(optimizer: torch.optim.Optimizer) -> list[tuple[torch.device, tuple[int, ...]]]:
    return [(parameter.device, parameter.stride()) for parameter in checkpoint.parameters_of(optimizer)]


def _is_small_buffer(tensor: torch.Tensor) -> bool:
    """A buffer of more dimensions is a mask, a table or a quantised weight, which must be the same everywhere."""
    return tensor.dim() <= 1 and not isinstance(tensor, torch.nn.Parameter)
