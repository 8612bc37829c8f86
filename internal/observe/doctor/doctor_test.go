package doctor

import (
	"strings"
	"testing"
	"testing/fstest"

	"github.com/commonweal/swarmweave/internal/pb"
)

func TestFindingsSayWhatToChange(t *testing.T) {
	needs := &pb.NeedsReply{Values: 12_500_000, DeadlineMs: 100_000} // 4 Mbit/s
	bar := &pb.Bar{IsPipeline: true, StageBytes: 9e9, LeastRate: 60 * mbit}
	sockets := func(sendBytes, congestion string) []Finding {
		return examineSockets(fstest.MapFS{
			"tcp_wmem": {Data: []byte("4096\t16384\t" + sendBytes + "\n")}, "tcp_rmem": {Data: []byte("4096\t131072\t6291456\n")},
			"tcp_allowed_congestion_control": {Data: []byte(congestion)}, "tcp_available_congestion_control": {Data: []byte(congestion)},
		})
	}
	for _, c := range []struct {
		Finding
		grade, words string
	}{
		{judgeLink(10*mbit, 100*mbit, 110*mbit, needs), Good, "10 Mbit/s up and at least 100 down move the run's 50.0 MB in 40 s"},
		{judgeLink(5*mbit, 100*mbit, 0, needs), Warning, "wants 6.0 Mbit/s"},
		{judgeLink(100*mbit, 3*mbit, 0, needs), Failure, "dropped from every round"},
		{judgeLink(3*mbit, 3*mbit, 3*mbit, needs), Warning, "cannot time"},
		{judgeWork(bar, line{rate: 100 * mbit}, 0), Good, "would work"},
		{judgeWork(bar, line{rate: 20 * mbit}, 12e9), Warning, "would rest"},
		{judgeWork(bar, line{rate: 20 * mbit, isLimited: true}, 0), Warning, "Raise --up-limit-mbit and --down-limit-mbit: it would work with about 60 Mbit/s"},
		{judgeWork(bar, line{rate: 55 * mbit}, 0), Warning, "may work or rest"},
		{judgeWork(bar, line{rate: 20 * mbit, isAtLeast: true}, 0), Skipped, "if its link has about 60 Mbit/s"},
		{judgeWork(bar, line{rate: 20 * mbit}, 4e9), Warning, "GPU of over 9.0 GB, or a run with smaller stages. Its link would also"},
		{judgeWork(&pb.Bar{}, line{rate: mbit, missesDeadline: true}, 0), Warning, "none of it would count"},
		{judgeWork(nil, line{}, 0), Skipped, "no volunteers"},
		{judgePort(false, "TCP port 7400"), Warning, "forward it"},
		{judgeDisk(1e10, 1e8, needs), Good, "10.0 GB free"},
		{judgeDisk(1e9, 1e8, needs), Warning, "wants 2.5 GB"},
		{judgeDisk(1e8, 1e8, needs), Failure, "Free some space"},
		{judgeDisk(1e10, 1e5, needs), Warning, "faster disk"},
		{judgeDisk(1e10, 1e8, nil), Good, ""},
		{sockets("4194304", "reno bbr")[0], Good, "4.2 MB"},
		{sockets("4194304", "reno bbr")[1], Good, "BBR"},
		{sockets("262144", "reno cubic")[0], Warning, "sysctl -w net.ipv4.tcp_wmem"},
		{sockets("262144", "reno cubic")[1], Warning, `"reno cubic bbr"`},
		{examineSockets(fstest.MapFS{})[0], Skipped, "Linux"},
	} {
		if c.Grade != c.grade || !strings.Contains(c.Found+c.Remedy, c.words) {
			t.Errorf("want %s with %q, got %+v", c.grade, c.words, c.Finding)
		}
	}
}
