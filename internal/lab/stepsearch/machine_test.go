package stepsearch

import (
	"math"
	"reflect"
	"slices"

	"github.com/commonweal/swarmweave/internal/step"
)

// A digest is a hash of everything that a value holds, private fields too. So the search needs no help from the cores to
// tell their states apart, and cannot overlook a field that is added to them.
type digest [2]uint64

// timings are left out. They only time a worker, for which no time passes here, and would tell many equal states apart.
var timings = []string{"step.Flow", "step.output", "step.beliefs"}

type hasher struct {
	digest
	seen map[uintptr]uint64
}

func digestOf(value any) digest {
	p := hasher{seen: map[uintptr]uint64{}}
	p.walk(reflect.ValueOf(value))
	return p.digest
}

func (p *hasher) add(value uint64) {
	p.digest = digest{mix(p.digest[0], value), mix(value, p.digest[1], p.digest[0])}
}

func (p *hasher) walk(v reflect.Value) {
	switch v.Kind() {
	case reflect.Bool:
		if v.Bool() {
			p.add(1)
		} else {
			p.add(0)
		}
	case reflect.Float64:
		p.add(math.Float64bits(v.Float()))
	case reflect.String:
		p.walk(reflect.ValueOf([]byte(v.String())))
	case reflect.Struct:
		if slices.Contains(timings, v.Type().String()) {
			return
		}
		for i := range v.NumField() {
			p.walk(v.Field(i))
		}
	case reflect.Slice, reflect.Array:
		n := v.Len()
		for v.Type() == reflect.TypeFor[step.Set]() && n > 0 && v.Index(n-1).Uint() == 0 {
			n--
		}
		p.add(uint64(n))
		for i := range n {
			p.walk(v.Index(i))
		}
	case reflect.Map:
		p.walkMap(v)
	case reflect.Interface:
		if p.walk(reflect.ValueOf(v.IsNil())); !v.IsNil() {
			p.walk(v.Elem())
		}
	case reflect.Pointer:
		number, isSeen := p.seen[v.Pointer()]
		p.add(number)
		if !isSeen && !v.IsNil() {
			p.seen[v.Pointer()] = uint64(len(p.seen) + 2)
			p.add(1)
			p.walk(v.Elem())
		}
	default:
		if v.CanInt() {
			p.add(uint64(v.Int()))
		} else {
			p.add(v.Uint()) // any other kind panics
		}
	}
}

func (p *hasher) walkMap(v reflect.Value) {
	type pair struct {
		key   digest
		value reflect.Value
	}
	var pairs []pair
	for i := v.MapRange(); i.Next(); {
		var key hasher
		key.walk(i.Key())
		pairs = append(pairs, pair{key.digest, i.Value()})
	}
	slices.SortFunc(pairs, func(a, b pair) int { return slices.Compare(a.key[:], b.key[:]) })
	p.add(uint64(len(pairs)))
	for _, pair := range pairs {
		p.add(pair.key[0])
		p.walk(pair.value)
	}
}

// An id stands for a value in a pool, and 0 for none.
type id int32

// A pool gives equal values one id.
type pool[T any] struct {
	ids    map[digest]id
	values []T
}

func (p *pool[T]) id(value T) id { return p.idBy(digestOf(value), func() T { return value }) }

func (p *pool[T]) idBy(key digest, value func() T) id {
	if p.ids == nil {
		p.ids, p.values = map[digest]id{}, make([]T, 1)
	}
	if p.ids[key] == 0 {
		made := value()
		p.ids[key], p.values = id(len(p.values)), append(p.values, made)
	}
	return p.ids[key]
}

func (p *pool[T]) at(i id) T { return p.values[i] }

// A machine has all the states that one core has been in. Each input is given to each state once: the core is made anew,
// and taken there by the inputs that first led to it. After that the search only looks the answer up.
type machine[Core any, Input comparable, Output, View any] struct {
	fresh func() Core
	apply func(Core, Input) Output
	look  func(Core) View

	states pool[machineState[Input, View]]
	moves  map[move[Input]]result[Output]
}

type machineState[Input comparable, View any] struct {
	first move[Input]
	view  View
}

type move[Input comparable] struct {
	from  id
	input Input
}

type result[Output any] struct {
	to     id
	output Output
}

func (m *machine[Core, Input, Output, View]) start() id {
	m.moves = map[move[Input]]result[Output]{}
	return m.note(m.fresh(), move[Input]{})
}

func (m *machine[Core, Input, Output, View]) note(core Core, first move[Input]) id {
	return m.states.idBy(digestOf(core), func() machineState[Input, View] { return machineState[Input, View]{first, m.look(core)} })
}

func (m *machine[Core, Input, Output, View]) view(state id) *View {
	return &m.states.values[state].view
}

func (m *machine[Core, Input, Output, View]) give(state id, input Input) (id, Output) {
	key := move[Input]{state, input}
	r, isKnown := m.moves[key]
	if !isKnown {
		core := m.replay(state)
		r.output = m.apply(core, input)
		r.to = m.note(core, key)
		m.moves[key] = r
	}
	return r.to, r.output
}

func (m *machine[Core, Input, Output, View]) replay(state id) Core {
	first := m.states.values[state].first
	if first.from == 0 {
		return m.fresh()
	}
	core := m.replay(first.from)
	m.apply(core, first.input)
	return core
}
