package settings

import (
	"fmt"
	"reflect"
	"strings"
	"time"

	"github.com/alecthomas/kong"
)

// durations replaces kong's reading of times, which knows no days.
var durations = kong.TypeMapper(reflect.TypeFor[time.Duration](), kong.MapperFunc(func(ctx *kong.DecodeContext, target reflect.Value) error {
	token, err := ctx.Scan.PopValue("duration")
	if err != nil {
		return err
	}
	duration, isValid := parseDuration(token.String())
	if !isValid {
		return fmt.Errorf("expected a time like 90s, 1.5h or 7d, but got %q", token)
	}
	target.SetInt(int64(duration))
	return nil
}))

func parseDuration(text string) (_ time.Duration, isValid bool) {
	const hoursPerDay, mostDays = 24, 100 * 365
	count, isInDays := strings.CutSuffix(text, "d")
	if !isInDays {
		duration, err := time.ParseDuration(text)
		return duration, err == nil
	}
	anHourADay, err := time.ParseDuration(count + "h")
	return hoursPerDay * anHourADay, err == nil && strings.Trim(count, "0123456789.") == "" && anHourADay <= mostDays*time.Hour
}
