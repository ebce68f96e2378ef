package protocol

import (
	"fmt"
	"maps"

	"golang.org/x/text/currency"
)

const defaultCurrencyScale = 2

// currencyScales follows ISO 4217. Locale libraries have only the digits in customary use, which can be fewer.
var currencyScales = map[string]int{
	"BIF": 0, "CLP": 0, "DJF": 0, "GNF": 0, "ISK": 0, "JPY": 0, "KMF": 0, "KRW": 0, "PYG": 0,
	"RWF": 0, "UGX": 0, "UYI": 0, "VND": 0, "VUV": 0, "XAF": 0, "XOF": 0, "XPF": 0,
	"BHD": 3, "IQD": 3, "JOD": 3, "KWD": 3, "LYD": 3, "OMR": 3, "TND": 3,
	"CLF": 4, "UYW": 4,
}

// GetCurrencyScale returns the number of digits in a currency's ISO 4217 minor unit.
func GetCurrencyScale(code string) int {
	if scale, ok := currencyScales[code]; ok {
		return scale
	}
	return defaultCurrencyScale
}

// ListCurrencyScales returns the scale of every currency whose scale is not 2.
func ListCurrencyScales() map[string]int { return maps.Clone(currencyScales) }

// FormatMoney formats an amount of minor units, such as 125 USD as "1.25 USD".
func FormatMoney(minorUnits uint64, code string) string {
	unit, err := currency.ParseISO(code)
	if err != nil {
		return fmt.Sprintf("%d minor units of %s", minorUnits, code)
	}
	scale := GetCurrencyScale(unit.String())
	digits := fmt.Sprintf("%0*d", scale+1, minorUnits)
	if scale > 0 {
		digits = digits[:len(digits)-scale] + "." + digits[len(digits)-scale:]
	}
	return digits + " " + unit.String()
}
