package browser

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
)

// object is a JSON object.
type object = map[string]any

// The WebDriver code points of keys.
const (
	keyTab    = "\ue004"
	keyEnter  = "\ue006"
	keyShift  = "\ue008"
	keyEscape = "\ue00c"
)

// callDriver sends one W3C WebDriver command, and decodes its value.
func callDriver[Value any](method, url string, parameters object) (value Value, err error) {
	var body []byte
	if parameters != nil {
		if body, err = json.Marshal(parameters); err != nil {
			return value, err
		}
	}
	request, err := http.NewRequest(method, url, bytes.NewReader(body))
	if err != nil {
		return value, err
	}
	// A driver may close an idle connection while a command is being sent.
	request.Close = true
	response, err := (&http.Client{Timeout: waitTimeout}).Do(request)
	if err != nil {
		return value, err
	}
	defer response.Body.Close()
	var reply struct{ Value json.RawMessage }
	if err := json.NewDecoder(response.Body).Decode(&reply); err != nil {
		return value, err
	}
	if response.StatusCode != http.StatusOK {
		return value, fmt.Errorf("%s %s returned status %d: %.500s", method, url, response.StatusCode, reply.Value)
	}
	err = json.Unmarshal(reply.Value, &value)
	return value, err
}
