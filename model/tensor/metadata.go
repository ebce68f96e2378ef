package tensor

// ReadMetadata returns the metadata of a safetensors file, and reads no tensor.
func ReadMetadata(file []byte) (map[string]string, error) {
	content, _, err := splitFile(file)
	return content.metadata, err
}

// UpdateMetadata returns a copy of file in which each key of changes has its value, or is absent if that is empty.
// If nothing changes, it returns file itself.
func UpdateMetadata(file []byte, changes map[string]string) ([]byte, error) {
	content, _, err := splitFile(file)
	if err != nil {
		return nil, err
	}
	if content.metadata == nil {
		content.metadata = make(map[string]string)
	}
	isChanged := false
	for key, value := range changes {
		isChanged = isChanged || content.metadata[key] != value
		if content.metadata[key] = value; value == "" {
			delete(content.metadata, key)
		}
	}
	if !isChanged {
		return file, nil
	}
	file = content.encodeFile()
	_, _, err = splitFile(file) // The file may now exceed a size limit.
	return file, err
}
