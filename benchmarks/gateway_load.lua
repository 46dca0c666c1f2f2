-- wrk script for integrations.py. Arguments: token, created_at (or "none"), transfers per request.
-- Every transfer has a new reference and 1 KB of payload, and must come back as settled.

local threads = {}

function setup(thread)
  table.insert(threads, thread)
  thread:set("thread_number", #threads)
end

function init(arguments)
  headers = {["Authorization"] = "Bearer " .. arguments[1], ["Content-Type"] = "application/json"}
  time_field = arguments[2] == "none" and "" or string.format('"created_at":"%s",', arguments[2])
  request_size = tonumber(arguments[3])
  sent_count, settled_count, failed_count = 0, 0, 0
  local source = assert(io.open("/dev/urandom", "rb"))
  random_text = source:read(4194304):gsub(".", function(byte) return string.format("%02x", byte:byte()) end)
  source:close()
end

function request()
  local transfers = {}
  for index = 1, request_size do
    sent_count = sent_count + 1
    local offset = math.random(#random_text - 1024)
    transfers[index] = string.format(
      '{"reference":"%d-%d",%s"creditor_account":"bank%02d","amount":"0.01","currency":"EUR","payload":"%s"}',
      thread_number, sent_count, time_field, 2 + sent_count % 39, random_text:sub(offset, offset + 1023))
  end
  local body = request_size == 1 and transfers[1] or "[" .. table.concat(transfers, ",") .. "]"
  return wrk.format("POST", "/v1/transfers", headers, body)
end

function response(status, _, body)
  local _, count = body:gsub('"outcome":"settled"', "")
  settled_count = settled_count + count
  failed_count = failed_count + request_size - count
end

function done(summary, latency)
  local totals = {sent_count = 0, settled_count = 0, failed_count = 0}
  for name in pairs(totals) do
    for _, thread in ipairs(threads) do totals[name] = totals[name] + thread:get(name) end
  end
  local errors = summary.errors
  print(string.format(
    '{"sent_count":%d,"settled_count":%d,"failed_count":%d,"transfers_per_second":%d,"p50_ms":%.1f,"p99_ms":%.1f}',
    totals.sent_count, totals.settled_count,
    totals.failed_count + errors.connect + errors.read + errors.write + errors.timeout,
    totals.settled_count / summary.duration * 1e6, latency:percentile(50) / 1000, latency:percentile(99) / 1000))
end
