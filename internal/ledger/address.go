package ledger

import (
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
)

// CheckAddress refuses what cannot be a coordinator's.
func CheckAddress(address string) error {
	host, port, err := net.SplitHostPort(address)
	number, _ := strconv.Atoi(port)
	if err != nil || host == "" || strings.ContainsAny(host, " /@?#%") || net.ParseIP(host).IsUnspecified() ||
		number < 1 || number > 65533 || port != strconv.Itoa(number) {
		return fmt.Errorf("%q is not a coordinator's address: give --address as the HOST:PORT at which others reach it", address)
	}
	return nil
}

// IsLoopback reports whether only its own machine can reach a coordinator's address.
func IsLoopback(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

// shiftPort converts between a coordinator's address and its ledger's, which is one port higher.
func shiftPort(address string, by int) string {
	host, port, _ := net.SplitHostPort(address)
	number, _ := strconv.Atoi(port)
	return net.JoinHostPort(host, strconv.Itoa(number+by))
}

// urlOf is where the coordinator at an address has its ledger port.
func urlOf(address string) string { return "https://" + shiftPort(address, 1) }

// union returns each address once, sorted.
func union(lists ...[]string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}
