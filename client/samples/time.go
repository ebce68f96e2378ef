package samples

import (
	"fmt"
	"strings"
	"time"
)

// timeLayouts are those of Apple Health, of RFC 3339, of Java, which omits zero seconds, and of databases.
var timeLayouts = []string{"2006-01-02 15:04:05 Z0700", time.RFC3339, "2006-01-02T15:04Z07:00", "2006-01-02T15:04:05Z0700", "2006-01-02 15:04:05Z07:00"}

// ParseTime parses a timestamp with its UTC offset. It ignores a zone's name in brackets after that.
func ParseTime(text string) (time.Time, error) {
	timestamp, _, _ := strings.Cut(text, "[")
	for _, layout := range timeLayouts {
		if parsed, err := time.ParseInLocation(layout, timestamp, time.UTC); err == nil {
			return parsed, nil
		}
	}
	return time.Time{}, fmt.Errorf("time is %.50q, expected one with a UTC offset, such as 2024-03-31T08:15:00+07:00", text)
}
