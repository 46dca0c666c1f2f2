-- wrk script for integrations.py. Arguments: token, created_at (or "none"), transfers per request.
-- With the BICs of the debtor and the creditors as further arguments, a request is one pacs.008 instead of JSON.
-- Every transfer has a new reference and 1 KB of payload, and must come back as settled.

local threads = {}

function setup(thread)
  table.insert(threads, thread)
  thread:set("thread_number", #threads)
end

function init(arguments)
  bics = {unpack(arguments, 4)}
  headers = {["Authorization"] = "Bearer " .. arguments[1],
             ["Content-Type"] = #bics > 0 and "application/xml" or "application/json"}
  created_at = arguments[2]
  time_field = arguments[2] == "none" and "" or string.format('"created_at":"%s",', arguments[2])
  request_size = tonumber(arguments[3])
  sent_count, settled_count, failed_count = 0, 0, 0
  local source = assert(io.open("/dev/urandom", "rb"))
  random_text = source:read(4194304):gsub(".", function(byte) return string.format("%02x", byte:byte()) end)
  source:close()
end

local function draw_text(length)
  local offset = math.random(#random_text - length)
  return random_text:sub(offset, offset + length - 1)
end

local function format_party(name)
  return string.format(
    '<%s><Nm>Company %s</Nm><PstlAdr><StrtNm>Street %s</StrtNm><TwnNm>Town</TwnNm><Ctry>DE</Ctry></PstlAdr></%s>' ..
    '<%sAcct><Id><IBAN>DE%020d</IBAN></Id></%sAcct>',
    name, draw_text(8), draw_text(4), name, name, math.random(2 ^ 30), name)
end

local function format_pacs008()
  sent_count = sent_count + 1
  local id = string.format("%d-%d", thread_number, sent_count)
  return string.format(
    '<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf><GrpHdr>' ..
    '<MsgId>M%s</MsgId><CreDtTm>%s</CreDtTm><NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>' ..
    '</GrpHdr><CdtTrfTxInf><PmtId><EndToEndId>%s</EndToEndId><UETR>%08x-%04x-4%s-8%s-%s</UETR></PmtId>' ..
    '<IntrBkSttlmAmt Ccy="EUR">%d.%02d</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr>%s' ..
    '<DbtrAgt><FinInstnId><BICFI>%s</BICFI></FinInstnId></DbtrAgt>' ..
    '<CdtrAgt><FinInstnId><BICFI>%s</BICFI></FinInstnId></CdtrAgt>%s</CdtTrfTxInf></FIToFICstmrCdtTrf></Document>',
    id, created_at, id, sent_count, thread_number, draw_text(3), draw_text(3), draw_text(12), math.random(99),
    math.random(99), format_party("Dbtr"), bics[1], bics[2 + sent_count % (#bics - 1)], format_party("Cdtr"))
end

function request()
  if #bics > 0 then return wrk.format("POST", "/v1/transfers", headers, format_pacs008()) end
  local transfers = {}
  for index = 1, request_size do
    sent_count = sent_count + 1
    transfers[index] = string.format(
      '{"reference":"%d-%d",%s"creditor_account":"bank%02d","amount":"0.01","currency":"EUR","payload":"%s"}',
      thread_number, sent_count, time_field, 2 + sent_count % 39, draw_text(1024))
  end
  local body = request_size == 1 and transfers[1] or "[" .. table.concat(transfers, ",") .. "]"
  return wrk.format("POST", "/v1/transfers", headers, body)
end

function response(status, _, body)
  local _, count = body:gsub(#bics > 0 and "<TxSts>ACSC" or '"outcome":"settled"', "")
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
