# A researcher's own model: initial.safetensors holds a slope and an intercept, both 0.
name: dose-response
title: Response to a dose

terms:
  purpose: dose_research
  fields: [dose, response]
  compensation: 10
  currency: USD
  # With one device, noise would be larger than the signal. Real studies omit this line, and are private.
  privacy: none
  description: Your device fits a line to your doses and responses.

schedule:
  round_duration: 1s

cohort_size: 10
# A version with one contributor reveals that patient's update. Real studies keep the default, 20.
min_contributors: 1
clip_norm: 1.0
max_weight: 100

model:
  file: initial.safetensors
