package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/reference"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/trainer"
)

// Links carry ciphertext, so only their totals can be counted. What those were for follows from the trainers' own
// account and from the receipts.

// A Link says where the bytes of one host went, in all rounds together.
type Link struct {
	Name string `json:"name"`
	// Kind is a peer's entry, or else archive or coordinator.
	Kind string  `json:"kind"`
	Up   Traffic `json:"up"`
	Down Traffic `json:"down"`
}

// Traffic is one direction of a link.
type Traffic struct {
	// MB is counted on the link. CapacityMB is what it could have carried while its host ran.
	MB         Figure `json:"mb"`
	CapacityMB Figure `json:"capacity_mb"`
	// ActivationsMB has both passes. OwnMB is its gradient going up, and the results coming down.
	ActivationsMB Figure `json:"activations_mb"`
	OwnMB         Figure `json:"own_mb"`
	// OwningMB is for its slices: the others' parts coming down, and the result going up to each.
	OwningMB Figure `json:"owning_mb"`
	// OtherMB is the rest: headers, acknowledgements, reports, relaying, mirrors, repairs and checkpoints.
	OtherMB Figure `json:"other_mb"`
}

func (t *Traffic) add(other Traffic) {
	*t = Traffic{
		t.MB + other.MB, t.CapacityMB + other.CapacityMB, t.ActivationsMB + other.ActivationsMB,
		t.OwnMB + other.OwnMB, t.OwningMB + other.OwningMB, t.OtherMB + other.OtherMB,
	}
}

func megabytes(bytes uint64) Figure { return Figure(bytes) / 1e6 }

// links is empty where nothing was counted, as on loopback.
func (r *run) links() (sorted []Link) {
	links, hosts := map[string]*Link{}, r.organisersHosts()
	for _, e := range r.byKind[history.Sent] {
		host, kind := r.peers[e.Name].Host, r.peers[e.Name].Entry
		if own, isOrganisers := hosts[e.Name]; isOrganisers {
			host, kind = own.Host, own.Entry
		}
		link := cmp.Or(links[e.Name], &Link{Name: e.Name, Kind: kind})
		links[e.Name] = link
		runningS := r.runningS(e.Name, span{r.stepStartS[e.Step], e.AtS})
		link.Up.add(Traffic{MB: megabytes(e.Bytes), CapacityMB: Figure(runningS * host.UpMbit / 8)})
		link.Down.add(Traffic{MB: megabytes(e.ReceivedBytes), CapacityMB: Figure(runningS * host.DownMbit / 8)})
	}
	of := func(name string) *Link { return cmp.Or(links[name], &Link{}) }
	for _, events := range r.worked {
		for _, e := range events {
			of(e.Name).Up.ActivationsMB += megabytes(e.Passes.OutputBytes)
			of(e.Name).Down.ActivationsMB += megabytes(e.Passes.InputBytes)
		}
	}
	for _, round := range r.rounds {
		if round.committed() {
			round.addAveraging(of)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(links)) {
		for _, t := range []*Traffic{&links[name].Up, &links[name].Down} {
			t.OtherMB = t.MB - t.ActivationsMB - t.OwnMB - t.OwningMB
		}
		sorted = append(sorted, *links[name])
	}
	return sorted
}

func (r *run) organisersHosts() map[string]scenario.Peer {
	hosts := map[string]scenario.Peer{}
	for _, host := range r.Coordinators() {
		hosts[host.Name] = scenario.Peer{Host: host, Entry: "coordinator"}
	}
	if r.Archive != nil {
		hosts[scenario.ArchiveName] = scenario.Peer{Host: r.Archive.Host(), Entry: scenario.ArchiveName}
	}
	return hosts
}

func (r *run) runningS(name string, during span) float64 {
	during.fromS = min(max(during.fromS, r.firstStartS[name]), during.toS)
	stops := slices.DeleteFunc(slices.Clone(r.faultsOn[name]), func(f *fault) bool { return !f.Stops() })
	return during.lengthS() - coveredS(during, spansOf(stops))
}

// addAveraging counts what the receipt's slices make each member and each owner move once, without the scales.
func (r *round) addAveraging(linkOf func(name string) *Link) {
	for _, s := range r.receipt.Slices {
		owner, share := linkOf(r.ownerName(s)), (float64(s.To)-float64(s.From))/float64(r.Work.Values())
		for _, m := range r.receipt.Members {
			if m.Group == s.Group && m.ID != s.Owner {
				member, partMB, resultMB := linkOf(m.Name), Figure(share*r.sentMB(m)), Figure(share*r.resultMB())
				member.Up.OwnMB, owner.Down.OwningMB = member.Up.OwnMB+partMB, owner.Down.OwningMB+partMB
				member.Down.OwnMB, owner.Up.OwningMB = member.Down.OwnMB+resultMB, owner.Up.OwningMB+resultMB
			}
		}
	}
}

func (r *round) sentMB(m trainer.Member) float64 {
	if m.Weight == 0 {
		return 0
	}
	return r.Work.VectorMB * cmp.Or(m.Bits, reference.Lossless) / reference.Lossless
}

// linkTable has a row for each family of hosts.
func linkTable(links []Link) string {
	var kinds []Link
	for _, link := range links {
		i := slices.IndexFunc(kinds, func(kind Link) bool { return kind.Kind == family(link.Kind) })
		if i < 0 {
			i, kinds = len(kinds), append(kinds, Link{Kind: family(link.Kind)})
		}
		kinds[i].Up.add(link.Up)
		kinds[i].Down.add(link.Down)
	}
	const columns = "busy\tactivations\town\towning\tother\t"
	return tabulate("links\tMB up\t"+columns+"MB down\t"+columns, kinds, func(l Link) string { return l.Kind + "\t" + l.Up.cells() + l.Down.cells() })
}

// family is an entry's name up to its first hyphen, so that dsl-tokyo and dsl-seoul share a row.
func family(entry string) string {
	name, _, _ := strings.Cut(entry, "-")
	return name
}

func (t Traffic) cells() string {
	return fmt.Sprintf("%.1f\t%s\t%s\t%s\t%s\t%s\t", float64(t.MB), (t.MB / t.CapacityMB).percent(),
		(t.ActivationsMB / t.MB).percent(), (t.OwnMB / t.MB).percent(), (t.OwningMB / t.MB).percent(), (t.OtherMB / t.MB).percent())
}
