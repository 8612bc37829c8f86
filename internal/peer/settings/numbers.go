package settings

import (
	"errors"
	"fmt"
	"reflect"
	"strconv"
	"strings"

	"github.com/alecthomas/kong"
)

// decimals replaces kong's reading of whole numbers, to which a leading zero means octal. Exports' names have such zeros.
func decimals(k *kong.Kong) (err error) {
	for kind := reflect.Int; kind <= reflect.Uint64; kind++ {
		err = errors.Join(err, kong.KindMapper(kind, kong.MapperFunc(decimal)).Apply(k))
	}
	return err
}

func decimal(ctx *kong.DecodeContext, target reflect.Value) error {
	token, err := ctx.Scan.PopValue("number")
	if err != nil {
		return err
	}
	digits, bits := strings.ReplaceAll(token.String(), "_", ""), target.Type().Bits()
	if target.CanUint() {
		n, err := strconv.ParseUint(digits, 10, bits)
		if err != nil {
			return fmt.Errorf("expected a whole number from 0 to %d, but got %q", ^uint64(0)>>(64-bits), token)
		}
		target.SetUint(n)
		return nil
	}
	n, err := strconv.ParseInt(digits, 10, bits)
	if err != nil {
		return fmt.Errorf("expected a whole number of up to %d bits, but got %q", bits, token)
	}
	target.SetInt(n)
	return nil
}
